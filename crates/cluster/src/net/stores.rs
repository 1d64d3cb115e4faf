//! Queries of a checkpoint store.

use std::io::{self, Cursor, ErrorKind};

use stratum_base::progress::unless_hung;
use stratum_base::timeouts::ONE_READ;
use stratum_protocol::store::Store;

use super::{Answer, Query, ShardFile, bytes_answer, json_answer};
use crate::disk::Folder;

/// The answers that need only a store, and so can also be had from an emulated machine that is not running.
pub fn answer_from_store(store: &Store<Folder>, query: Query) -> io::Result<Answer> {
    match query {
        Query::Contents(0) => json_answer(&store.survey(0)),
        Query::Contents(checked) => json_answer(&read_through(store, move |store| store.survey(checked))?),
        Query::SoundCopy(epoch) => {
            let check =
                move |store: &Store<_>| store.check(epoch).or_else(|why| store.good_part(epoch).ok_or(why));
            json_answer(&read_through(store, check)??)
        }
        Query::Epochs => json_answer(&store.list()?),
        Query::Records(from) => match store.records_from(from) {
            Err(error) if error.kind() == ErrorKind::NotFound => json_answer(&[(); 0]),
            records => json_answer(&records?),
        },
        Query::Epoch(wanted) => Ok(Box::new(Cursor::new(wanted.read(store)?))),
        Query::Ranges(ShardFile::Stored(epoch, shard), ranges) => {
            Ok(Box::new(Cursor::new(store.0.ranges_of_shard(epoch, shard, &ranges)?)))
        }
        Query::WriteEmbeddings(epoch, shard, table, part) => {
            bytes_answer(part.write_embeddings(Box::new(store.0.open_shard(epoch, shard)?), &table))
        }
        _ => Err(ErrorKind::Unsupported.into()),
    }
}

/// Such a `read` may take hours, so whoever asks for it sets no limit, and is told if it gets no further.
fn read_through<T: Send + 'static>(
    store: &Store<Folder>,
    read: impl FnOnce(&Store<Folder>) -> T + Send + 'static,
) -> io::Result<T> {
    let store = store.clone();
    unless_hung(ONE_READ, move || read(&store))
}
