//! Answering a switch's screenings without hyper or the middleware, on threads that do nothing else.
//!
//! A switch sends the same headers every time. So once the middleware has let a few of its screenings through, its
//! connection gets a [`Pass`] and moves here. The first request that the pass does not cover goes back to hyper, unread,
//! with the connection. So nothing is judged here, and a screening is only charged, counted and answered.
//!
//! However many screenings queue on these threads, none is ahead of a write, or of the news of a superstep.
//! `journal/screening.md` has the figures.

mod pass;
mod threads;

use std::future::pending;
use std::io::{self, Write};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::SystemTime;

use axum::body::to_bytes;
use axum::extract::FromRef;
use axum::http::{Method, StatusCode};
use axum::response::IntoResponse;
use bytes::Buf;
use httparse::Status;
use httpdate::HttpDate;
use prometheus_client::metrics::histogram::Histogram;
use tidewater_api::{Screening, Stamped};
use tidewater_model::ClusterId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use self::pass::Question;
pub use self::pass::{Pass, Streak};
use self::threads::Threads;
use super::SCREENING;
use super::meter::charge_refusal;
use super::wire::{Transport, Wire};
use crate::budget::queue::Place;
use crate::limits::{FAST_ANSWER_BYTES_MAX, FAST_HEAD_BYTES_MAX, HEAD_LIMIT};
use crate::reads::floors::Asked;
use crate::reads::screening::screen;
use crate::refusal::Refusal;
use crate::security::audit::RequestCounter;
use crate::state::GatewayState;

pub struct FastPath {
    state: GatewayState,
    threads: Threads,
}

/// One connection, for as long as it is here.
struct Session {
    state: GatewayState,
    pass: Pass,
    place: Arc<Place>,
    audited: RequestCounter,
    timed: Histogram,
}

/// Answers that have yet to be sent. Those to requests which came together go together.
#[derive(Default)]
struct Answers {
    bytes: Vec<u8>,
    body: Vec<u8>,
}

impl FastPath {
    pub fn new(state: &GatewayState) -> Self {
        Self { state: state.clone(), threads: Threads::new() }
    }

    /// Gives the wire back at the first request that the pass does not cover, unless the connection has ended by then.
    /// Dropping this closes it.
    pub async fn serve<Stream: Transport>(&self, mut wire: Wire<Stream>, pass: Pass) -> Option<Wire<Stream>> {
        let Ok(thread) = self.threads.next() else { return Some(wire) };
        let session = Session {
            audited: RequestCounter::new(&pass.caller, (&Method::GET, SCREENING)),
            timed: self.state.metrics().request_times(SCREENING.into(), StatusCode::OK.as_u16()),
            place: Place::new(&thread.queue),
            state: self.state.clone(),
            pass,
        };
        let serving = async move {
            wire.move_here();
            let outcome = session.place.counting(session.run(&mut wire)).await;
            outcome.map(|()| wire).inspect_err(|error| tracing::debug!(%error, "a connection of screenings ended")).ok()
        };
        let mut task = JoinSet::new();
        task.spawn_on(serving, &thread.runtime);
        let mut wire = task.join_next().await?.ok()??;
        wire.move_here();
        Some(wire)
    }
}

impl Session {
    /// It fails when the connection ends.
    async fn run(&self, wire: &mut Wire<impl Transport>) -> io::Result<()> {
        let (mut answers, mut idling) = (Answers::default(), pin!(sleep(HEAD_LIMIT)));
        loop {
            let question = match self.pass.read(&wire.unread, self.state.numbering()) {
                Some(Status::Complete(question)) => question,
                Some(Status::Partial) if wire.unread.len() < FAST_HEAD_BYTES_MAX => {
                    if !answers.bytes.is_empty() {
                        answers.send(wire).await?;
                        idling.as_mut().reset(Instant::now() + HEAD_LIMIT);
                    }
                    tokio::select! {
                        biased;
                        outcome = receive(wire) => outcome?,
                        () = &mut idling => return Err(io::ErrorKind::TimedOut.into()),
                    }
                    continue;
                }
                _ => return answers.send(wire).await,
            };
            if answers.bytes.len() > FAST_ANSWER_BYTES_MAX {
                answers.send(wire).await?;
            }
            let (began, cluster) = (Instant::now(), self.state.cluster().id());
            if !self.pass.holds_in(cluster) {
                return answers.send(wire).await;
            }
            wire.unread.advance(question.length);

            let mut answering = pin!(self.answer(question));
            let outcome = match futures::poll!(&mut answering) {
                Poll::Ready(outcome) => outcome,
                Poll::Pending => {
                    answers.send(wire).await?;
                    tokio::select! {
                        biased;
                        outcome = answering => outcome,
                        error = hanging_up(wire) => return Err(error),
                    }
                }
            };
            match outcome {
                Ok(screening) => {
                    answers.add(&screening, cluster)?;
                    self.timed.observe(began.elapsed().as_secs_f64());
                }
                Err(refusal) => {
                    charge_refusal(&self.pass.caller.account, refusal.status);
                    self.state.metrics().note_request(SCREENING.into(), refusal.status.as_u16(), began.elapsed());
                    Box::pin(answers.add_refusal(refusal, cluster)).await?;
                }
            }
            self.state.security().audit().count_request(&self.audited, answers.body.len() as u64);
        }
    }

    async fn answer(&self, question: Question) -> Result<Stamped<Screening>, Refusal> {
        let (Question { id, program, wanted, has_floor, .. }, account) = (question, &self.pass.caller.account);
        self.place.admit(false).await?;
        account.admit_screening().await;
        let asked = Asked::new(Arc::from_ref(&self.state), wanted, has_floor)?;
        screen(self.state.cluster(), account, &self.place, id, program.as_deref(), asked).await
    }
}

impl Answers {
    /// It is what the route answers, as hyper would write it.
    fn add(&mut self, screening: &Stamped<Screening>, cluster: Option<ClusterId>) -> io::Result<()> {
        let Stamped { superstep, cutoff, .. } = screening;
        self.body.clear();
        serde_json::to_writer(&mut self.body, screening)?;
        write!(self.bytes, "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n")?;
        write!(self.bytes, "Tidewater-Superstep: {superstep}\r\nTidewater-Cutoff: {cutoff}\r\n")?;
        self.conclude(cluster)
    }

    async fn add_refusal(&mut self, refusal: Refusal, cluster: Option<ClusterId>) -> io::Result<()> {
        let (head, body) = refusal.into_response().into_parts();
        self.body = to_bytes(body, usize::MAX).await.map_err(io::Error::other)?.into();
        write!(self.bytes, "HTTP/1.1 {}\r\n", head.status)?;
        for (name, value) in &head.headers {
            let words = name.as_str().split_inclusive('-').map(|word| word[..1].to_uppercase() + &word[1..]);
            write!(self.bytes, "{}: {}\r\n", String::from_iter(words), value.to_str().map_err(io::Error::other)?)?;
        }
        self.conclude(cluster)
    }

    fn conclude(&mut self, cluster: Option<ClusterId>) -> io::Result<()> {
        if let Some(cluster) = cluster {
            write!(self.bytes, "Tidewater-Cluster: {cluster}\r\n")?;
        }
        write!(
            self.bytes,
            "Content-Length: {}\r\nDate: {}\r\n\r\n",
            self.body.len(),
            HttpDate::from(SystemTime::now())
        )?;
        self.bytes.extend_from_slice(&self.body);
        Ok(())
    }

    async fn send(&mut self, wire: &mut Wire<impl Transport>) -> io::Result<()> {
        if !self.bytes.is_empty() {
            wire.stream.write_all(&self.bytes).await?;
            wire.stream.flush().await?;
            self.bytes.clear();
        }
        Ok(())
    }
}

async fn receive(wire: &mut Wire<impl Transport>) -> io::Result<()> {
    wire.unread.reserve(FAST_HEAD_BYTES_MAX);
    match wire.stream.read_buf(&mut wire.unread).await? {
        0 => Err(io::ErrorKind::UnexpectedEof.into()),
        _ => Ok(()),
    }
}

/// A client that has gone must not keep its place among the waiting reads. As with hyper, one that has sent more goes unnoticed.
async fn hanging_up(wire: &mut Wire<impl Transport>) -> io::Error {
    if wire.unread.is_empty()
        && let Err(error) = receive(wire).await
    {
        return error;
    }
    pending().await
}
