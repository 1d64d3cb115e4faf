//! Finds stray quotes in CSV text, and blanks its comments.
//!
//! The `csv` crate accepts any text, so such a quote makes one cell of all the rows up to the next quote.
//! It also ends a comment only at a line feed, which some files never have.

use std::io::{self, Read};

/// What quotation marks mean in a table that is text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quotes {
    /// They enclose cells, which may hold anything.
    Enclosing,
    /// The same, and one within a cell follows a backslash, as Spark and R write it. Those disagree on any other backslash.
    Escaped,
    /// The same, and a backslash within a cell follows another, as only Spark writes it.
    EscapedBackslashes,
    /// They are characters like any other.
    Literal,
}

impl Quotes {
    pub(super) fn are_escaped(self) -> bool {
        matches!(self, Self::Escaped | Self::EscapedBackslashes)
    }
}

/// Whether a record has a cell of several lines that would each be a whole row, if its quotes were only characters.
pub(super) fn swallows_rows(record: &csv::StringRecord, separator: u8) -> bool {
    let is_rows = |(at, cell): (usize, &str)| {
        let count = |line: &str| line.bytes().filter(|&byte| byte == separator).count();
        let (mut lines, in_a_row) = (cell.split(['\r', '\n']), record.len() - 1);
        let (Some(first), Some(last)) = (lines.next(), lines.next_back()) else { return false };
        // One whole row between the two is enough, since others may be blank, cut short or comments.
        let mut between = lines.filter(|line| !line.trim().is_empty()).peekable();
        (at + count(first), count(last)) == (in_a_row, at)
            && (between.peek().is_none() || between.any(|line| count(line) == in_a_row))
    };
    record.as_slice().contains(['\r', '\n']) && record.iter().enumerate().any(is_rows)
}

#[derive(Debug, thiserror::Error)]
pub(super) enum QuoteError {
    #[error(
        "the quote that opens a cell on line {0} is not closed; if the file is not truncated, close it, or add --quotes literal"
    )]
    Unclosed(u64),
    #[error(
        "a cell on line {0} has a quote after a backslash; add --quotes escaped if that belongs to the cell"
    )]
    Escaped(u64),
    #[error(
        "a cell on line {0} has a backslash that escapes nothing, which --quotes escaped would drop; write the table with doubled quotes (in R, with qmethod = 'double'), and leave the option out"
    )]
    LoneBackslash(u64),
    #[error(
        "a cell on line {0} has two backslashes, which Spark writes for one and R for two; give --quotes escaped-backslashes if they are one, or else write the table with doubled quotes (in R, with qmethod = 'double'), and leave the option out"
    )]
    TwoBackslashes(u64),
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    LineStart,
    Comment,
    CellStart,
    Plain,
    Quoted,
    /// After a quote that ends the cell, unless another follows.
    AfterQuote,
    /// In a quoted cell.
    AfterBackslash,
}

/// Passes text on, with spaces for its comments, and fails at a quoted cell that runs over its line and is not closed properly.
pub(super) struct CheckedQuotes<R> {
    text: R,
    delimiter: u8,
    /// What a comment begins and ends with.
    comment: Option<[u8; 2]>,
    place: Place,
    line: u64,
    opening_line: u64,
    quotes: Quotes,
    /// Whether this cell has had a quote after a backslash.
    seems_escaped: bool,
}

impl<R> CheckedQuotes<R> {
    pub fn new(text: R, delimiter: u8, comment: Option<[u8; 2]>, quotes: Quotes) -> Self {
        Self {
            text,
            delimiter,
            comment,
            place: Place::LineStart,
            line: 1,
            opening_line: 1,
            quotes,
            seems_escaped: false,
        }
    }

    fn advance(&mut self, byte: u8) -> io::Result<()> {
        self.place = match (self.place, byte) {
            (Place::LineStart, _) if self.comment.is_some_and(|[mark, _]| byte == mark) => Place::Comment,
            (Place::Comment, _) if self.comment.is_some_and(|[_, end]| byte != end) => Place::Comment,
            (Place::LineStart | Place::CellStart, b'"') if self.quotes != Quotes::Literal => {
                (self.opening_line, self.seems_escaped) = (self.line, false);
                Place::Quoted
            }
            (Place::AfterBackslash, _) if self.quotes.are_escaped() => match (byte, self.quotes) {
                (b'"', _) | (b'\\', Quotes::EscapedBackslashes) => Place::Quoted,
                (b'\\', _) => return Err(io::Error::other(QuoteError::TwoBackslashes(self.line))),
                _ => return Err(io::Error::other(QuoteError::LoneBackslash(self.line))),
            },
            (Place::Quoted | Place::AfterBackslash, b'"') => {
                self.seems_escaped |= self.place == Place::AfterBackslash;
                Place::AfterQuote
            }
            (Place::Quoted | Place::AfterBackslash, b'\\') => Place::AfterBackslash,
            (Place::Quoted | Place::AfterBackslash, _) | (Place::AfterQuote, b'"') => Place::Quoted,
            (_, b'\r' | b'\n') => Place::LineStart,
            _ if byte == self.delimiter => Place::CellStart,
            // What looked like the closing quote opens a later row's cell.
            (Place::AfterQuote, _) if self.seems_escaped || self.line > self.opening_line => {
                return Err(self.unclosed());
            }
            _ => Place::Plain,
        };
        self.line += u64::from(byte == b'\n');
        Ok(())
    }

    fn unclosed(&self) -> io::Error {
        let error = if self.seems_escaped { QuoteError::Escaped } else { QuoteError::Unclosed };
        io::Error::other(error(self.opening_line))
    }
}

impl<R: Read> Read for CheckedQuotes<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.text.read(buffer)?;
        if count == 0 && matches!(self.place, Place::Quoted | Place::AfterBackslash) {
            return Err(self.unclosed());
        }
        let mut text = &mut buffer[..count];
        // Whole lines without a quote or a comment leave nothing open.
        if matches!(self.place, Place::LineStart | Place::CellStart | Place::Plain)
            && self.comment.is_none_or(|[mark, _]| !text.contains(&mark))
            && !text.contains(&b'"')
            && let Some(last) = text.iter().rposition(|&byte| byte == b'\n')
        {
            self.line += text.iter().filter(|&&byte| byte == b'\n').count() as u64;
            (self.place, text) = (Place::LineStart, &mut text[last + 1..]);
        }
        for byte in text {
            self.advance(*byte)?;
            if self.place == Place::Comment {
                *byte = b' ';
            }
        }
        Ok(count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotes_that_swallow_no_rows_are_accepted() {
        for text in ["1,\"two\nlines\"\r\n2,\"\"", "\"a \"\"b\"\"\n\",1\n", "1,5\" disk\n2,\"so\" to speak\n"]
        {
            assert_eq!(
                io::read_to_string(CheckedQuotes::new(text.as_bytes(), b',', None, Quotes::Enclosing))
                    .unwrap(),
                text
            );
        }
    }
}
