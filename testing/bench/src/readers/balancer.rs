//! One thread's reads, and its connections to the gateways. As with a load balancer, a read goes to the gateway that has
//! the fewest under way, so a frozen one soon gets none.
//!
//! A backlog must not feed itself. So a read is given up before it is sent, if it is too late, and never takes its
//! connection with it. Few connections are opened at once, and reads that are late wait behind those that are not.
//! Of those the youngest go first, since the oldest would be given up on their way.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use tidewater_client::Stamp;
use tokio::task::spawn_local;
use tokio::time::timeout;

use super::connection::{Connection, Endpoint, Outcome};
use super::{READ_LIMIT, Readers, ScheduledRead};

/// A read that has had no answer for this long is late. If it has been sent, it is sent to another gateway too.
const LATENESS: Duration = Duration::from_millis(200);
/// How long a gateway is avoided once it has refused a read, or a connection to it has failed.
const AVOIDANCE: Duration = Duration::from_millis(100);
/// Shorter than a gateway's own limit, so that no read is sent on a connection that is about to close.
const IDLE_LIMIT: Duration = Duration::from_secs(20);
/// A connection that has been silent for this long is given up.
const SILENCE_LIMIT: Duration = Duration::from_secs(20);
/// The connections that are being opened to one gateway.
const OPENING_MAX: usize = 16;
/// Each read under way takes a connection. One thread has at most this many to each gateway, so that all threads
/// together keep within one token's budget.
const CONNECTIONS_MAX: usize = 96;

pub(super) struct Balancer {
    readers: Arc<Readers>,
    endpoints: Vec<Endpoint>,
    state: RefCell<State>,
}

#[derive(Default)]
struct State {
    gateways: Vec<Gateway>,
    /// Breaks ties, so that reads which come one at a time go round all gateways.
    next: usize,
    /// Those that have not been sent, in the order in which they were due,
    timely: VecDeque<Rc<Read>>,
    late: VecDeque<Rc<Read>>,
    /// and those that have, in the order of that.
    sent: VecDeque<Rc<Read>>,
    /// When each read was due and was answered, until the recorder is told.
    outcomes: Vec<(Duration, Option<Duration>)>,
    unfinished: usize,
}

#[derive(Default)]
struct Gateway {
    /// Each with the time of its last use, the latest last.
    idle: Vec<(Connection, Duration)>,
    under_way: usize,
    opening: usize,
    /// When it last answered, or had nothing to answer.
    heard_at: Duration,
    /// Reads that another gateway has refused, or has fallen silent with.
    retries: VecDeque<Rc<Read>>,
    avoided_until: Duration,
    /// After a failure, no connection is opened until then.
    is_down_until: Duration,
}

struct Read {
    scheduled: ScheduledRead,
    first_gateway: Cell<Option<usize>>,
    /// No read is made more than twice.
    is_repeated: Cell<bool>,
    attempts_open: Cell<u8>,
    is_finished: Cell<bool>,
}

impl Balancer {
    pub(super) fn new(readers: Arc<Readers>, endpoints: Vec<Endpoint>) -> Rc<Self> {
        let state = State { gateways: endpoints.iter().map(|_| Gateway::default()).collect(), ..State::default() };
        Rc::new(Self { readers, endpoints, state: RefCell::new(state) })
    }

    pub(super) fn add(self: &Rc<Self>, reads: Vec<ScheduledRead>) {
        let mut state = self.state.borrow_mut();
        state.unfinished += reads.len();
        state.timely.extend(reads.into_iter().map(|scheduled| {
            let (first_gateway, is_repeated, attempts_open, is_finished) = Default::default();
            Rc::new(Read { scheduled, first_gateway, is_repeated, attempts_open, is_finished })
        }));
        self.dispatch(&mut state);
    }

    /// To be called often. It hedges, gives up, and records. Returns whether all reads so far are finished.
    pub(super) fn sweep(self: &Rc<Self>) -> bool {
        let (state, now) = (&mut *self.state.borrow_mut(), self.readers.state.now());
        while let Some(read) = state.timely.pop_front_if(|read| read.is_older(LATENESS, now)) {
            state.late.push_back(read);
        }
        while let Some(read) = state.late.pop_front_if(|read| read.is_older(READ_LIMIT, now)) {
            state.finish(&read, None);
        }
        self.dispatch(state);
        let mut sent = std::mem::take(&mut state.sent);
        sent.retain(|read| {
            if read.is_older(READ_LIMIT, now) {
                state.finish(read, None);
            } else if read.is_older(LATENESS, now) && !read.is_finished.get() && !read.is_repeated.get() {
                let other = state.choose(now, |number, gateway| read.is_new_to(number) && gateway.has_room(now));
                // A hedge is extra load, which a gateway with a backlog can do without. A read that is stranded is not.
                if let Some(other) = other.filter(|_| state.timely.is_empty() && state.late.is_empty()) {
                    read.repeat();
                    self.send(state, other, Rc::clone(read));
                } else if read.first_gateway.get().is_some_and(|first| state.gateways[first].is_silent(now))
                    && let Some(other) = state.choose(now, |_, gateway| !gateway.is_silent(now))
                {
                    read.repeat();
                    state.gateways[other].retries.push_back(Rc::clone(read));
                }
            }
            !read.is_finished.get()
        });
        state.sent = sent;

        let mut recorder = self.readers.state.recorder();
        state.outcomes.drain(..).for_each(|(due, answered)| recorder.read(due, answered));
        state.unfinished == 0
    }

    /// Sends reads for as long as there is room.
    fn dispatch(self: &Rc<Self>, state: &mut State) {
        let now = self.readers.state.now();
        for number in 0..state.gateways.len() {
            while state.gateways[number].has_room(now)
                && let Some(read) = state.gateways[number].retries.pop_front()
            {
                if !read.is_finished.get() {
                    self.send(state, number, read);
                }
            }
        }
        while !(state.timely.is_empty() && state.late.is_empty())
            && let Some(number) = state.choose(now, |_, gateway| gateway.has_room(now))
            && let Some(read) = state.timely.pop_front().or_else(|| state.late.pop_back())
        {
            read.first_gateway.set(Some(number));
            read.attempts_open.set(1);
            state.sent.push_back(Rc::clone(&read));
            self.send(state, number, read);
        }
    }

    fn send(self: &Rc<Self>, state: &mut State, number: usize, read: Rc<Read>) {
        let (gateway, now) = (&mut state.gateways[number], self.readers.state.now());
        let idle = gateway.idle.pop().filter(|&(_, used_at)| now < used_at + IDLE_LIMIT);
        if gateway.under_way == 0 {
            gateway.heard_at = now;
        }
        gateway.under_way += 1;
        gateway.opening += usize::from(idle.is_none());
        spawn_local(Rc::clone(self).attempt(number, idle.map(|(connection, _)| connection), read));
    }

    async fn attempt(self: Rc<Self>, number: usize, idle: Option<Connection>, read: Rc<Read>) {
        let exchange = async {
            let mut connection = match idle {
                Some(connection) => connection,
                None => {
                    let opened = Box::pin(timeout(READ_LIMIT, self.endpoints[number].connect())).await;
                    self.state.borrow_mut().gateways[number].opening -= 1;
                    opened??
                }
            };
            let floor = self.readers.floor();
            let outcome = connection.read(&self.endpoints[number], &read.scheduled, floor).await?;
            outcome.stamp.inspect(|&stamp| self.readers.note_answer(stamp, floor));
            Ok::<_, std::io::Error>((connection, outcome))
        };
        let exchanged = timeout(SILENCE_LIMIT, exchange).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
        let (state, now) = (&mut *self.state.borrow_mut(), self.readers.state.now());
        let gateway = &mut state.gateways[number];
        gateway.under_way -= 1;
        let stamp = match exchanged {
            Ok((connection, Outcome { stamp, is_closing })) => {
                gateway.heard_at = now;
                gateway.idle.extend((!is_closing).then_some((connection, now)));
                stamp
            }
            Err(error) => {
                tracing::debug!("a read failed: {error}");
                gateway.idle.clear();
                gateway.is_down_until = now + AVOIDANCE;
                None
            }
        };
        state.conclude(number, read, stamp, now);
        self.dispatch(state);
    }
}

impl State {
    fn choose(&mut self, now: Duration, may_take: impl Fn(usize, &Gateway) -> bool) -> Option<usize> {
        let count = self.gateways.len();
        self.next = (self.next + 1) % count;
        let numbers = (self.next..count).chain(0..self.next).filter(|&number| may_take(number, &self.gateways[number]));
        numbers.min_by_key(|&number| {
            let gateway = &self.gateways[number];
            (gateway.is_silent(now), gateway.avoided_until > now, gateway.under_way)
        })
    }

    /// Ends one attempt at a read. After a refusal or a failure, a second gateway is asked.
    fn conclude(&mut self, gateway: usize, read: Rc<Read>, stamp: Option<Stamp>, now: Duration) {
        read.attempts_open.update(|open| open - 1);
        if stamp.is_some() {
            return self.finish(&read, Some(now).filter(|_| !read.is_older(READ_LIMIT, now)));
        }
        self.gateways[gateway].avoided_until = now + AVOIDANCE;
        let may_repeat = !read.is_repeated.get() && !read.is_finished.get();
        match self.choose(now, |number, _| may_repeat && read.is_new_to(number)) {
            Some(other) => {
                read.repeat();
                self.gateways[other].retries.push_back(read);
            }
            None if read.attempts_open.get() == 0 => self.finish(&read, None),
            None => {}
        }
    }

    fn finish(&mut self, read: &Read, answered: Option<Duration>) {
        if !read.is_finished.replace(true) {
            self.unfinished -= 1;
            self.outcomes.push((read.scheduled.due, answered));
        }
    }
}

impl Gateway {
    fn is_silent(&self, now: Duration) -> bool {
        self.under_way > 0 && now >= self.heard_at + LATENESS
    }

    fn has_room(&self, now: Duration) -> bool {
        let may_open = self.under_way < CONNECTIONS_MAX && self.opening < OPENING_MAX && now >= self.is_down_until;
        !self.idle.is_empty() || may_open
    }
}

impl Read {
    fn is_older(&self, age: Duration, now: Duration) -> bool {
        now >= self.scheduled.due + age
    }

    fn is_new_to(&self, gateway: usize) -> bool {
        self.first_gateway.get() != Some(gateway)
    }

    fn repeat(&self) {
        self.is_repeated.set(true);
        self.attempts_open.update(|open| open + 1);
    }
}
