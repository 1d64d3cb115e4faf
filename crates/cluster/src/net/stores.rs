//! Queries of a checkpoint store.

use std::io::{self, Cursor, ErrorKind};

use stratum_protocol::store::Store;

use super::{Answer, Query, ShardFile, bytes_answer, json_answer};
use crate::disk::Folder;

/// The answers that need only a store, and so can also be had from an emulated machine that is not running.
pub fn answer_from_store(store: &Store<Folder>, query: Query) -> io::Result<Answer> {
    match query {
        Query::Contents(checked) => json_answer(&store.survey(checked)),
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
