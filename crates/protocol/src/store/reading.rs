//! The four outcomes of reading something that was stored.

use std::io::{self, ErrorKind};

/// What a read has shown. An [`io::Result`] carries the same in its error's kind, also from another process.
#[derive(Debug)]
#[must_use]
pub enum Reading<T> {
    /// It is there, and passes its checks.
    Found(T),
    /// It is known not to be there: [`ErrorKind::NotFound`].
    Absent,
    /// It is there and is bad, or a part of it is missing: [`ErrorKind::InvalidData`].
    Damaged(io::Error),
    /// Nothing is known of it. That never permits deleting, starting afresh or reporting success.
    Unreadable(io::Error),
}

impl<T> Reading<T> {
    /// Sorts the outcome of a read.
    pub fn of(outcome: io::Result<T>) -> Self {
        match outcome {
            Ok(found) => Self::Found(found),
            Err(error) if error.kind() == ErrorKind::NotFound => Self::Absent,
            Err(error) if is_verdict(&error) => Self::Damaged(error),
            Err(error) => Self::Unreadable(error),
        }
    }

    /// `None` only if it is absent. It fails if it is damaged or unreadable.
    pub fn if_present(self) -> io::Result<Option<T>> {
        match self {
            Self::Damaged(error) => Err(error),
            other => other.if_good(),
        }
    }

    /// `None` if it is absent or damaged, and so may be written anew. It fails if it is unreadable.
    pub fn if_good(self) -> io::Result<Option<T>> {
        match self {
            Self::Found(found) => Ok(Some(found)),
            Self::Absent | Self::Damaged(_) => Ok(None),
            Self::Unreadable(error) => Err(error),
        }
    }
}

/// Whether an error of reading proves the thing absent or damaged. Any other may pass.
pub fn is_verdict(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::NotFound)
}
