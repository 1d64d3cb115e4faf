//! The one rule for all requests to a bucket. A transfer may take any time while its bytes move. One that fails or stands
//! still is repeated, until [`RETRY_FOR`] has passed with nothing moving.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::TryStreamExt;
use http_body_util::BodyExt;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientOptions, Error, HeaderValue, PutPayload};
use stratum_base::{lock, progress};
use tokio::time::{Instant, sleep, timeout_at};

use crate::bucket::REQUEST_BYTES;

/// How long a request may stand still before it is made again.
const STANDSTILL: Duration = Duration::from_secs(30);
/// Longer than that, so that a request which gets no answer has a second try.
const RETRY_FOR: Duration = Duration::from_secs(35);
const PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(4)];
/// The end of an upload drains unseen from the buffers on its way, which hold up to so much, at this rate at least.
const UNSEEN_BYTES: u64 = 8 << 20;
const LEAST_BYTES_PER_SECOND: u64 = 32 << 10;
const SENT_CHUNK_BYTES: usize = 256 << 10;
/// A server may compress an object that has no type, and must then unpack megabytes for each range. SeaweedFS takes
/// `application/octet-stream` for no type when it makes a second copy.
const CONTENT_TYPE: &str = "application/x-stratum";

/// Makes a request until it is answered, or the rule gives up on it. A refusal is an answer.
pub(crate) async fn repeated<T, F: Future<Output = Result<T, Error>>>(
    request: impl Fn() -> F,
) -> Result<T, Error> {
    let (mut lost, mut longest_pause) = (Duration::ZERO, PAUSES[0]);
    loop {
        let outcome = request().await;
        let Some(fault) = outcome.as_ref().err().and_then(fault_of) else { return outcome };
        lost += fault.stood_still;
        if lost >= RETRY_FOR {
            return outcome;
        }
        let pause = longest_pause.mul_f64(0.5 + fastrand::f64() / 2.0);
        sleep(pause).await;
        (lost, longest_pause) = (lost + pause, PAUSES[1].min(longest_pause * 3 / 2));
    }
}

/// What to tell the user of a request that has failed.
pub(crate) fn reason(error: &Error) -> String {
    fault_of(error).map_or_else(|| error.to_string(), |it| format!("{it}, for {} s", RETRY_FOR.as_secs()))
}

/// Whether a request has failed for an outage.
pub(crate) fn may_pass(error: &Error) -> bool {
    fault_of(error).is_some()
}

/// Whether a request was refused for a quota, or by a server that is full.
pub(crate) fn lacks_room(error: &Error) -> bool {
    is_code_of_no_room(&error.to_string())
}

/// Whether `text` ends with such a code of Ceph, MinIO or VersityGW. Amazon's buckets do not fill.
fn is_code_of_no_room(text: &str) -> bool {
    ["QuotaExceeded", "StorageFull", "InsufficientCapacity", "InsufficientStorage"]
        .iter()
        .any(|code| text.ends_with(code))
}

/// A failure that may pass.
#[derive(Debug, thiserror::Error)]
#[error("{what}")]
struct Fault {
    what: String,
    stood_still: Duration,
}

fn fault_of(error: &Error) -> Option<&Fault> {
    anyhow::Chain::new(error).find_map(|cause| cause.downcast_ref())
}

/// Makes the clients that report [`Fault`]s.
#[derive(Debug)]
pub(crate) struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> Result<HttpClient, Error> {
        let plain = ReqwestConnector::default().connect(&options.clone().with_timeout_disabled())?;
        Ok(HttpClient::new(Watched(plain)))
    }
}

#[derive(Debug)]
struct Watched(HttpClient);

#[async_trait::async_trait]
impl HttpService for Watched {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let server = request.uri().authority().map(ToString::to_string).unwrap_or_default();
        let unseen_bytes = UNSEEN_BYTES.min(request.body().content_length() as u64);
        let patience = STANDSTILL + Duration::from_secs(unseen_bytes / LEAST_BYTES_PER_SECOND);
        let moved = LastMove(Arc::new(Instant::now().into()));
        let mut exchange = std::pin::pin!(self.exchange(request, &moved));
        let what = loop {
            match timeout_at(moved.at() + patience, &mut exchange).await {
                Ok(Ok(response)) => return Ok(response),
                Ok(Err(error)) => break error.root_cause().to_string(),
                Err(_) if moved.at().elapsed() >= patience => break "no answer".into(),
                Err(_) => {}
            }
        };
        // An upload may have been moving unseen for the rest of the time.
        let stood_still = moved.at().elapsed().min(STANDSTILL);
        let fault = Fault { what: format!("{server}: {what}"), stood_still };
        Err(HttpError::new(HttpErrorKind::Unknown, fault))
    }
}

impl Watched {
    /// Sends a request and takes in all of its answer. Any error is worth another try.
    async fn exchange(&self, request: HttpRequest, moved: &LastMove) -> anyhow::Result<HttpResponse> {
        let (mut head, mut body) = request.into_parts();
        let is_post = head.method == "POST";
        if head.method == "PUT" && head.headers.contains_key("content-length") {
            head.headers.entry("content-type").or_insert(HeaderValue::from_static(CONTENT_TYPE));
            let blocks: Vec<Bytes> = body.into_data_stream().try_collect().await?;
            let chunks =
                blocks.iter().flat_map(|all| all.chunks(SENT_CHUNK_BYTES).map(|it| all.slice_ref(it)));
            body =
                PutPayload::from_iter(chunks.map(|it| Bytes::from_owner(Unsent(it, moved.clone())))).into();
        }
        let (head, body) = self.0.execute(HttpRequest::from_parts(head, body)).await?.into_parts();
        let announced = head.headers.get("content-length").and_then(|it| it.to_str().ok()?.parse().ok());
        let (mut chunks, mut answer) =
            (body.bytes_stream(), Vec::with_capacity(announced.unwrap_or(0).min(REQUEST_BYTES as usize)));
        while let Some(chunk) = chunks.try_next().await? {
            answer.extend_from_slice(&chunk);
            if head.status.is_success() {
                moved.now();
                progress::note();
            }
        }
        // The completion of an upload is answered at once, and may fail afterwards.
        let has_failed_late = is_post && String::from_utf8_lossy(&answer).trim_end().ends_with("</Error>");
        if head.status.is_success() && !has_failed_late {
            return Ok(HttpResponse::from_parts(head, answer.into()));
        }
        let code = error_code(&String::from_utf8_lossy(&answer));
        let may_pass = matches!(head.status.as_u16(), 200 | 408 | 429 | 500 | 502..)
            || matches!(&*code, "RequestTimeout" | "ConditionalRequestConflict" | "OperationAborted");
        anyhow::ensure!(
            !may_pass || is_code_of_no_room(&code),
            "{}",
            format!("{} {code}", head.status).trim_end()
        );
        Ok(HttpResponse::from_parts(head, code.into()))
    }
}

/// All that is kept of a refusal. The rest may repeat the request, with its key's id and its token.
fn error_code(answer: &str) -> String {
    let code = answer.split_once("<Code>").map_or("", |(_, rest)| rest);
    code.chars().take_while(char::is_ascii_alphanumeric).take(64).collect()
}

/// When a request's bytes last moved.
#[derive(Clone)]
struct LastMove(Arc<Mutex<Instant>>);

impl LastMove {
    fn at(&self) -> Instant {
        *lock(&self.0)
    }

    fn now(&self) {
        *lock(&self.0) = Instant::now();
    }
}

/// Part of a request's body. The connection drops it once it is sent.
struct Unsent(Bytes, LastMove);

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        self.1.now();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use futures_util::{StreamExt, stream};
    use http_body::Frame;
    use http_body_util::StreamBody;
    use object_store::client::HttpResponseBody;

    use super::*;

    #[derive(Clone, Copy, Debug)]
    enum Answer {
        Whole(u16, &'static str),
        /// So many bytes, one every 20 s.
        Slow(usize),
        Cut,
        Never,
    }

    /// Gives these answers in turn, and the last for ever.
    #[derive(Debug)]
    struct Server(Mutex<VecDeque<Answer>>);

    #[async_trait::async_trait]
    impl HttpService for Server {
        async fn call(&self, _: HttpRequest) -> Result<HttpResponse, HttpError> {
            let answer = lock(&self.0)[0];
            if lock(&self.0).len() > 1 {
                lock(&self.0).pop_front();
            }
            let slowly = |are_sound: Vec<bool>| {
                let frames = stream::iter(are_sound).then(|is_sound| async move {
                    sleep(Duration::from_secs(if is_sound { 20 } else { 0 })).await;
                    let reset = || HttpError::new(HttpErrorKind::Interrupted, std::io::Error::other("reset"));
                    is_sound.then(|| Frame::data(Bytes::from("x"))).ok_or_else(reset)
                });
                HttpResponse::new(HttpResponseBody::new(StreamBody::new(frames)))
            };
            Ok(match answer {
                Answer::Whole(status, body) => {
                    let mut response = HttpResponse::new(body.to_owned().into());
                    *response.status_mut() = status.try_into().expect("it is a status");
                    response
                }
                Answer::Slow(bytes) => slowly(vec![true; bytes]),
                Answer::Cut => slowly(vec![true, false]),
                Answer::Never => std::future::pending().await,
            })
        }
    }

    /// The body or the reason that a request ends with, and after how many simulated seconds.
    fn outcome(answers: &[Answer]) -> (Result<Bytes, String>, u64) {
        outcome_of_upload(0, answers)
    }

    fn outcome_of_upload(bytes: usize, answers: &[Answer]) -> (Result<Bytes, String>, u64) {
        let client = Watched(HttpClient::new(Server(VecDeque::from(answers.to_vec()).into())));
        let once =
            async || client.call(HttpRequest::new(vec![0; bytes].into())).await?.into_body().bytes().await;
        let request = async || once().await.map_err(|it| Error::Generic { store: "S3", source: it.into() });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
        runtime.expect("it needs nothing").block_on(async {
            let started = Instant::now();
            (repeated(request).await.map_err(|it| reason(&it)), started.elapsed().as_secs())
        })
    }

    #[test]
    fn a_transfer_that_moves_may_take_any_time() {
        assert_eq!(outcome(&[Answer::Slow(50)]), (Ok("x".repeat(50).into()), 1000));
    }

    #[test]
    fn a_request_is_repeated_after_each_kind_of_fault_but_not_for_ever() {
        for fault in [Answer::Cut, Answer::Never, Answer::Whole(503, ""), Answer::Whole(429, "")] {
            assert_eq!(outcome(&[fault, Answer::Whole(200, "all")]).0, Ok("all".into()), "{fault:?}");
            assert!(matches!(outcome(&[fault]), (Err(_), 35..1000)), "{fault:?}");
        }
    }

    #[test]
    fn an_unanswered_upload_of_any_size_is_sent_once_more() {
        for bytes in [200 << 10, 5 << 20, 20 << 20] {
            assert_eq!(outcome_of_upload(bytes, &[Answer::Never, Answer::Whole(200, "")]).0, Ok("".into()));
            assert!(matches!(outcome_of_upload(bytes, &[Answer::Never]), (Err(_), 60..600)));
        }
    }

    #[test]
    fn only_the_code_of_a_refusal_is_kept() {
        let body = "<Error><Code>ExpiredToken</Code><Token-0>secret</Token-0></Error>";
        assert_eq!(outcome(&[Answer::Whole(400, body)]), (Ok("ExpiredToken".into()), 0));
        assert!(outcome(&[Answer::Whole(500, body)]).0.is_err_and(|it| !it.contains("secret")));
    }
}
