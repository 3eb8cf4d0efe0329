//! The forgets of a batch: their date, the room for them, and whether they can be exact.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use axum::http::StatusCode;
use tidewater_frontend::{Pin, ReadError};
use tidewater_model::{
    Activity, ActivityContents, Batch, Change, Forget, Forgetting, Position, Time, Until, VertexId, Window, date,
};
use tidewater_protocol::control::ControlState;
use tidewater_protocol::memory::forgotten_max;
use tidewater_protocol::sources::{Intent, Sources};

use super::Logged;
use super::indexes::read_files;
use crate::budget::Account;
use crate::cluster::Cluster;
use crate::parse::{CLOCKS_ADVICE, CLOCKS_IN_DOUBT};
use crate::reads::pins::{Moment, Pins, SharedPin};
use crate::refusal::Refusal;

/// A sender's clock may be so far ahead of the cluster's.
const CLOCK_LEAD_SECONDS_MAX: Time = 300;
/// So many of the numbers' contacts are looked at together, at most.
const CONTACTS_AT_ONCE: usize = 100_000;

/// What dates a forget in this cluster. `None` while the end of its window is not known.
pub fn forgetting(cluster: &Cluster) -> Option<Forgetting> {
    let until = |state: &ControlState| match state.cluster_settings()?.window {
        Some(_) => Some(state.window_end()?.until),
        None => Some(Until::Now),
    };
    let until = cluster.connected()?.control().read(until)?;
    Some(if until == Until::Now { Forgetting::ByClock } else { Forgetting::ByCalls })
}

/// The forgets of one batch, each with its row.
#[derive(Default)]
pub struct Forgets {
    rows: Vec<(usize, Forget)>,
    /// Those that were admitted because no call was as late as their time.
    ahead: Vec<Forget>,
}

impl Forgets {
    /// Gives the present time to those that have none. One that is dated ahead is refused, since the number's live calls
    /// would be ignored until then.
    pub fn date(batch: &mut Batch, now: Option<Time>, forgetting: Option<Forgetting>) -> Result<Self, Refusal> {
        let mut forgets = Self::default();
        batch.forgetting = None;
        if !batch.has_forgets() {
            return Ok(forgets);
        }
        let in_doubt =
            || Refusal::unavailable(format!("{CLOCKS_IN_DOUBT}, so no number can be forgotten; {CLOCKS_ADVICE}"));
        let now = now.ok_or_else(in_doubt)?;
        let unknown = || Refusal::unavailable("this cluster cannot yet tell where its window ends; try again");
        batch.forgetting = Some(forgetting.ok_or_else(unknown)?);
        for (row, update) in (1..).zip(&mut batch.updates) {
            match &mut update.change {
                Change::Forget(forget)
                    if forget.before > now.saturating_add(CLOCK_LEAD_SECONDS_MAX) && forget.keeps_later =>
                {
                    let why = format!("{} has not come yet; forget the number once it has", date(forget.before));
                    return Err(Refusal::bad_row(row, why));
                }
                Change::Forget(forget) => {
                    forget.before = if forget.keeps_later { forget.before } else { now };
                    forgets.rows.push((row, *forget));
                }
                change if change.is_mark() => {}
                // Calls go at the end of their record, so the order of these rows would not be kept.
                _ => {
                    return Err(Refusal::bad_row(
                        row,
                        "a batch that forgets a number cannot insert or expire; split it",
                    ));
                }
            }
        }
        Ok(forgets)
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Refuses them if the cluster has no room to remember them, or cannot tell which calls they are to keep. A retry is
    /// never refused.
    pub async fn admit(
        &mut self,
        cluster: &Cluster,
        pins: &Pins,
        account: &Account,
        intent: &Intent,
    ) -> Result<(), Refusal> {
        if self.is_empty() {
            return Ok(());
        }
        let (window, outcomes) = (cluster.window().map(Window::new), cluster.outcomes().await?);
        let numbers_max = forgotten_max(cluster.latest().and_then(|latest| latest.value.limit_bytes()));
        let keeps_calls = self.rows.iter().any(|(_, forget)| forget.keeps_later);
        outcomes.await_current().await?;
        let end = if keeps_calls { cluster.confirmed_end().await? } else { 0 };
        let look = |sources: &Sources| {
            let timeline = sources.timeline();
            let found = (self.has_room(sources, window, numbers_max), self.open(sources), timeline.stream_time());
            (sources.repeats_in(intent) < intent.id_count()).then_some(found)
        };
        let (position, Some((has_room, open, stream_time))) = outcomes.look(end, look).await? else { return Ok(()) };
        let refusal = if has_room {
            let (doubtful, ahead): (Vec<_>, _) = open.into_iter().partition(|it| it.may_keep_calls(stream_time));
            self.ahead = ahead;
            let (forget, why) = match find_hidden(cluster, position, stream_time, &doubtful).await? {
                Some(forget) => (forget, explain_hidden(forget)),
                None => match find_unplaced(pins, account, position, window, doubtful).await? {
                    Some(forget) => (forget, explain_unplaced(forget, window)),
                    None => return Ok(()),
                },
            };
            Refusal::bad_row(self.rows.iter().find(|(_, own)| *own == forget).map_or(1, |(row, _)| *row), why)
        } else {
            let freeing = if window.is_some() { "wait until earlier forgets have left the window, or " } else { "" };
            let detail = format!(
                "this cluster remembers forgotten numbers to keep their late calls out, and has room for {numbers_max} \
                 (memory_limit). Nothing of this batch was applied; {freeing}give the workers more memory, up to 4 GiB"
            );
            Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail)
        };
        // Its first try may have been logged meanwhile.
        let (_, repeats) = outcomes.look(cluster.confirmed_end().await?, |sources| sources.repeats_in(intent)).await?;
        if repeats == intent.id_count() { Ok(()) } else { Err(refusal) }
    }

    /// Fails if a later call has overtaken their record, so that some earlier calls had to be kept.
    pub async fn confirm(
        self,
        cluster: &Cluster,
        pins: &Pins,
        account: &Account,
        logged: &Logged,
    ) -> Result<(), Refusal> {
        let overtaken = Vec::from_iter(self.ahead.into_iter().filter(|it| it.may_keep_calls(logged.stream_time)));
        let (position, window) = (logged.record.position, cluster.window().map(Window::new));
        let found = find_unplaced(pins, account, position, window, overtaken).await.map_err(Refusal::in_doubt)?;
        found.map_or(Ok(()), |forget| {
            let why = explain_unplaced(forget, window);
            let detail =
                format!("the batch was applied at position {position}, but a later call came first, and so {why}");
            // A 4xx would say that nothing has applied. After a 503, clients would send it again and be told of no fault.
            Err(Refusal::new(StatusCode::INTERNAL_SERVER_ERROR, detail))
        })
    }

    fn has_room(&self, sources: &Sources, window: Option<Window>, numbers_max: u64) -> bool {
        let (timeline, fits) = (sources.timeline(), |count: usize| count as u64 <= numbers_max);
        let Some(forgotten) = timeline.forgotten() else { return fits(self.rows.len()) };
        let expired = window.and_then(|window| window.latest_expired(timeline.stream_time())).unwrap_or(0);
        let new = self.rows.iter().filter(|(_, forget)| forgotten.time_of(forget.id) <= expired).count();
        // The leader has let go of more than a gateway may.
        new == 0
            || fits(forgotten.iter().len() + new)
            || fits(forgotten.iter().filter(|it| it.1 > expired).count() + new)
    }

    /// Those with a time that may still find an earlier call, one for each number and in their order.
    fn open(&self, sources: &Sources) -> Vec<Forget> {
        let mut forgets = Vec::from_iter(self.rows.iter().map(|(_, forget)| *forget));
        forgets.sort_unstable_by_key(|forget| (forget.id, forget.keeps_later, Reverse(forget.before)));
        forgets.dedup_by_key(|forget| forget.id);
        let time_of = |id| sources.timeline().forgotten().map_or(0, |forgotten| forgotten.time_of(id));
        forgets.retain(|forget| forget.keeps_later && time_of(forget.id) < forget.before);
        forgets
    }
}

fn explain_unplaced(Forget { id, before, .. }: Forget, window: Option<Window>) -> String {
    let kept = match window {
        Some(window) => format!("keeps calls in steps of {} s, and has some in the step of that time", window.step()),
        None => {
            "has no window, so it keeps one count for each pair of numbers, with the minute of their latest call".into()
        }
    };
    format!(
        "the calls of {id} before {} cannot be told from the later ones, since this cluster {kept}. Forget the number \
         whole, which takes the later calls too, or another time before it is given out again",
        date(before)
    )
}

fn explain_hidden(Forget { id, before, .. }: Forget) -> String {
    format!(
        "any calls of {id} just before {} cannot be told from the later ones: imported files have taken that time out of \
         the window, and an undo could bring it back. Forget the number whole, which takes the later calls too, or undo \
         any file that has wrong dates, or wait until those files can no longer be undone (`tidewater imports list`)",
        date(before)
    )
}

/// One of these forgets in whose step there were calls that have ended, so that no look finds them, though an undo may
/// bring them back.
async fn find_hidden(
    cluster: &Cluster,
    position: Position,
    stream_time: Time,
    forgets: &[Forget],
) -> Result<Option<Forget>, Refusal> {
    let Some(window) = cluster.window().map(Window::new) else { return Ok(None) };
    let ended = Vec::from_iter(forgets.iter().filter(|it| it.before.saturating_add(window.length()) <= stream_time));
    if ended.is_empty() {
        return Ok(None);
    }
    let (_, mut spans) = cluster.outcomes().await?.look(position, Sources::streamed).await?;
    let known = read_files(cluster).await?;
    let settled = known.settled_time(stream_time, position);
    spans.extend(known.files.iter().filter_map(|it| it.file.index).map(|index| [index.earliest, index.latest]));
    let may_return = |time: Time| settled < stream_time && Some(time) > window.latest_expired(settled);
    let had_calls =
        |time: Time| spans.iter().any(|&[first, last]| first < time && time < last.saturating_add(window.step()));
    Ok(ended.into_iter().find(|it| may_return(it.before) && had_calls(it.before)).copied())
}

/// One of these forgets that cannot place some calls which the graph has at this position.
async fn find_unplaced(
    pins: &Pins,
    account: &Account,
    position: Position,
    window: Option<Window>,
    forgets: Vec<Forget>,
) -> Result<Option<Forget>, Refusal> {
    if forgets.is_empty() {
        return Ok(None);
    }
    let search = async move |shared: Arc<SharedPin>| Ok(search(shared.pin(), window, &forgets).await?);
    Box::pin(pins.inquire(account, Moment::including(position), search)).await
}

async fn search(pin: &Pin, window: Option<Window>, forgets: &[Forget]) -> Result<Option<Forget>, ReadError> {
    let results = pin.lookup(&Vec::from_iter(forgets.iter().map(|forget| forget.id))).await?;
    let (mut numbers, own): (Vec<_>, Vec<&Forget>) =
        results.iter().zip(forgets).filter_map(|(result, forget)| Some((result.as_ref()?, forget))).unzip();
    if let Some(forget) = pin.unplaced(&numbers, forgets).await? {
        return Ok(Some(forget));
    }
    // An activity outlasts the edges that were expired, or whose other end was forgotten.
    if let Some(window) = window {
        for (packed, &forget) in pin.whole_activities(&numbers).await?.iter().zip(own) {
            let buckets = ActivityContents::from(Activity::new(forget.id, window, packed)).buckets;
            if buckets.iter().any(|&(time, _)| forget.cannot_place(Some(window), 1, time)) {
                return Ok(Some(forget));
            }
        }
    }
    // Only a caller's owner knows when its calls were made.
    let mut from = 0;
    while !numbers.is_empty() {
        let limit = CONTACTS_AT_ONCE.div_ceil(numbers.len());
        let pages = pin.contacts(&numbers, from, limit).await?;
        let contacts = pages.iter().flat_map(|page| &page.contacts).filter(|contact| contact.calls.received > 0);
        let callers = Vec::from_iter(BTreeSet::<VertexId>::from_iter(contacts.map(|contact| contact.id)));
        let callers = pin.lookup(&callers).await?;
        if let Some(forget) = pin.unplaced(&Vec::from_iter(callers.iter().flatten()), forgets).await? {
            return Ok(Some(forget));
        }
        let nexts = Vec::from_iter(pages.iter().map(|page| page.contacts.get(limit - 1)?.id.checked_add(1)));
        from = nexts.iter().flatten().copied().min().unwrap_or(0);
        numbers = numbers.into_iter().zip(nexts).filter_map(|(number, next)| next.and(Some(number))).collect();
    }
    Ok(None)
}
