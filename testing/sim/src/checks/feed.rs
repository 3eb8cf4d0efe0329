//! The feed of alerts, judged against the reference at every cutoff that any replica has declared.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_model::{Position, Superstep, VertexId};
use tidewater_protocol::control::ControlRecord;
use tidewater_protocol::results::Crossing;

use super::{Oracle, Verdict, Violation, require};
use crate::cluster::Cluster;
use crate::history::Followed;

/// A client that knows who is above the threshold after each gap, and applies every crossing, has the reference's set
/// at every cutoff outside a gap, whichever replica had it. So no crossing that a read could show is lost or told twice.
pub(super) fn told(cluster: &Cluster) -> Verdict {
    let Some(followed) = cluster.history.feed.lock().clone() else { return Ok(()) };
    let cutoffs = declared_cutoffs(cluster);
    let mut client = Client { followed: &followed, oracle: Oracle::new(cluster), across: BTreeSet::new(), cutoff: 0 };
    client.across = client.truly_across(cutoffs[&followed.start])?;
    let mut told = followed.start;
    for run in &followed.runs {
        let is_forwards = told <= run.after && run.after <= run.through && told < run.through;
        require!("told", is_forwards, "a run from {} to {} followed {told}", run.after, run.through);
        if run.after > told {
            client.across = client.truly_across(cutoffs[&run.after])?;
        }
        let is_outside = |it: &&Crossing| it.stamp.superstep <= run.after || it.stamp.superstep > run.through;
        let stray = run.crossings.iter().find(is_outside);
        require!("told", stray.is_none(), "{stray:?} is outside its run");
        let mut crossings = run.crossings.iter().peekable();
        for cutoff in BTreeSet::from_iter(cutoffs.range(run.after..=run.through).map(|(_, &cutoff)| cutoff)) {
            let due = client.truly_across(cutoff)?;
            while let Some(crossing) = crossings.next_if(|it| cutoffs[&it.stamp.superstep] == cutoff) {
                client.apply(crossing)?;
            }
            let wrong = Vec::from_iter(client.across.symmetric_difference(&due));
            require!("told", wrong.is_empty(), "from {told} to cutoff {cutoff}, {wrong:?} were left on the wrong side");
        }
        require!("told", crossings.peek().is_none(), "{:?} is out of order", crossings.peek());
        told = run.through;
    }
    Ok(())
}

/// Every crossing from one superstep to the next, whichever replicas they are of, has been told since this one. That
/// holds while every replica keeps up and answers. Returns how many there were.
pub(crate) fn told_of_every_replica(cluster: &Cluster, since: Superstep) -> Result<usize, Violation> {
    let Some(followed) = cluster.history.feed.lock().clone() else { return Ok(0) };
    let mut client = Client { followed: &followed, oracle: Oracle::new(cluster), across: BTreeSet::new(), cutoff: 0 };
    let mut due = 0;
    for (&superstep, &cutoff) in declared_cutoffs(cluster).range(since..=followed.told()) {
        let across = client.truly_across(cutoff)?;
        due += if superstep > since { across.symmetric_difference(&client.across).count() } else { 0 };
        client.across = across;
    }
    let crossings = followed.runs.iter().flat_map(|run| &run.crossings);
    let told = crossings.filter(|crossing| crossing.stamp.superstep > since).count();
    require!("told", told == due, "the replicas showed {due} crossings after {since}, and {told} were told");
    Ok(told)
}

fn declared_cutoffs(cluster: &Cluster) -> BTreeMap<Superstep, Position> {
    let mut state = tidewater_protocol::control::ControlState::default();
    let mut cutoffs = BTreeMap::new();
    for (record, position) in cluster.world.control.records().into_iter().zip(1..) {
        state.apply(position, ControlRecord::decode(&record.payload).expect("only the engine writes there"));
        cutoffs.extend(state.replicas().iter().map(|replica| (replica.declared.superstep, replica.declared.cutoff)));
    }
    cutoffs
}

struct Client<'a> {
    followed: &'a Followed,
    oracle: Oracle,
    /// Who it takes to be across the threshold from the numbers that are not in the graph.
    across: BTreeSet<VertexId>,
    /// Where the oracle is.
    cutoff: Position,
}

impl Client<'_> {
    fn truly_across(&mut self, cutoff: Position) -> Result<BTreeSet<VertexId>, Violation> {
        require!("told", cutoff >= self.cutoff, "a feed went back from cutoff {} to {cutoff}", self.cutoff);
        self.cutoff = cutoff;
        let Followed { program, column, .. } = self.followed;
        let truth = self.oracle.as_of(cutoff);
        let ids = truth.graph.vertices().to_vec();
        let rows = ids.into_iter().zip(&truth.results_of(program).rows);
        Ok(rows.filter(|(_, row)| self.followed.is_across(row[*column])).map(|(id, _)| id).collect())
    }

    fn apply(&mut self, crossing: &Crossing) -> Verdict {
        let Followed { program, column, vacant, .. } = self.followed;
        let truth = self.oracle.as_of(self.cutoff);
        let number = truth.graph.vertices().binary_search(&crossing.id);
        let row = number.map_or(*vacant, |number| truth.results_of(program).rows[number]);
        require!("told", (crossing.stamp.cutoff, crossing.after) == (self.cutoff, row), "{crossing:?} is not {row:?}");
        let is_across = self.followed.is_across(row[*column]);
        let is_news = if is_across { self.across.insert(crossing.id) } else { self.across.remove(&crossing.id) };
        require!(
            "told",
            is_news && self.followed.is_across(crossing.before) != is_across,
            "{crossing:?} was told before"
        );
        Ok(())
    }
}
