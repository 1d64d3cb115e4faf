//! The coordinator's two transactions.

use anyhow::{Result, ensure};
use stratum_protocol::Ballot;
use stratum_protocol::coordinator::{Answer, Request};

use super::{Etcd, GENERATION_KEY, LEADER_KEY, SAVED_KEY};

/// Carries out a request of the coordinator that was elected with `mandate`.
pub fn carry_out(etcd: &mut Etcd, mandate: &str, request: &Request) -> Answer {
    let attempt = |etcd: &mut Etcd| match request {
        Request::Claim(generation) => claim(etcd, mandate, *generation),
        Request::Commit(generation, records) => {
            let fence = [(GENERATION_KEY, Some(&*generation.0.to_string()))];
            if etcd.put_if(&fence, SAVED_KEY, &serde_json::to_string(records)?, None)? {
                return Ok(Answer::Committed);
            }
            Ok(Answer::Fenced(parse(etcd.get(GENERATION_KEY)?.as_deref())?))
        }
    };
    attempt(etcd).unwrap_or(Answer::Unavailable)
}

fn claim(etcd: &mut Etcd, mandate: &str, generation: Ballot) -> Result<Answer> {
    let current = etcd.get(GENERATION_KEY)?;
    if parse(current.as_deref())? >= generation {
        return Ok(Answer::Fenced(parse(current.as_deref())?));
    }
    let guards = [(LEADER_KEY, Some(mandate)), (GENERATION_KEY, current.as_deref())];
    ensure!(etcd.put_if(&guards, GENERATION_KEY, &generation.0.to_string(), None)?, "deposed or outbid");
    // No older generation can commit any more, so this is the last that any did.
    let records = etcd.get(SAVED_KEY)?.map_or(Ok(Vec::new()), |json| serde_json::from_str(&json))?;
    Ok(Answer::Claimed(records))
}

fn parse(generation: Option<&str>) -> Result<Ballot> {
    Ok(Ballot(generation.map_or(Ok(0), str::parse)?))
}
