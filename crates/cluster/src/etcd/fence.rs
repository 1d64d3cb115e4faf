//! The coordinator's transactions. Each is fenced by the leader's key, so one that has been deposed changes nothing.

use anyhow::{Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use stratum_protocol::coordinator::{Answer, Commit, FencingToken, Request};

use super::client::Guard;
use super::{COMMIT_KEY, Etcd, GENERATION_KEY, LEADER_KEY, Leader, MEMBERS_PREFIX, SAVED_KEY, TOKEN_KEY};

/// etcd's default for `--max-txn-ops`. The bundled one allows a guard for each machine of any run.
const MOST_GUARDS_OF_A_SITE: usize = 128;

/// Carries out a request of the coordinator that was elected as `leader`.
pub fn carry_out(etcd: &mut Etcd, leader: &Leader, token: FencingToken, request: &Request) -> Result<Answer> {
    let mut guards = vec![Guard::Is(LEADER_KEY, Some(text(leader)))];
    let is_done = match request {
        Request::Load => {
            ensure!(etcd.put_if(&guards, &[(TOKEN_KEY, text(&token))], 0)?, "deposed");
            // No earlier request can commit any more, so these are the last records that any did.
            let (records, saved) =
                (read(etcd, COMMIT_KEY)?.unwrap_or_default(), read(etcd, SAVED_KEY)?.flatten());
            return Ok(Answer::Loaded(read(etcd, GENERATION_KEY)?, Commit { records, saved }));
        }
        Request::Swap { from, to } => {
            guards.push(Guard::Is(GENERATION_KEY, from.as_ref().map(text)));
            etcd.put_if(&guards, &[(GENERATION_KEY, text(to))], 0)?
        }
        Request::Commit(generation, Commit { records, saved }) => {
            guards.push(Guard::Is(TOKEN_KEY, Some(text(&token))));
            guards.push(Guard::Is(GENERATION_KEY, Some(text(generation))));
            guards.extend(
                generation.placement.iter().map(|name| Guard::Exists(format!("{MEMBERS_PREFIX}{name}"))),
            );
            guards.truncate(if etcd.is_bundled() { usize::MAX } else { MOST_GUARDS_OF_A_SITE });
            etcd.put_if(&guards, &[(COMMIT_KEY, text(records)), (SAVED_KEY, text(saved))], 0)?
        }
    };
    Ok(if is_done { Answer::Done } else { Answer::Failed })
}

pub(super) fn read<T: DeserializeOwned>(etcd: &mut Etcd, key: &str) -> Result<Option<T>> {
    Ok(etcd.get(key)?.map(|json| serde_json::from_str(&json)).transpose()?)
}

pub(super) fn text(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("plain data")
}
