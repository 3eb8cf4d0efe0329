//! Reading what `train` learns from, as a cluster with the same window would hold it.

use std::collections::HashSet;

use anyhow::Result;
use tidewater_model::{Edge, Time, Window};
use tidewater_programs::Prefixes;
use tidewater_suspicion::{ActivitiesBuilder, Evidence, Input};

use crate::activity_file::ActivityFile;
use crate::files::{BadRows, GraphFiles, MarkedGraph};

pub struct TrainingFiles<'a> {
    pub graph: &'a GraphFiles,
    pub activity: &'a ActivityFile,
    pub window: Option<Window>,
    pub costly: &'a Prefixes,
}

impl TrainingFiles<'_> {
    pub fn read(&self) -> Result<(Evidence, BadRows)> {
        let (MarkedGraph { mut edges, fields, flagged, cleared }, bad_rows) = self.graph.read()?;
        let now = edges.iter().copied().fold(0, stream_time_after);
        let mut activities = self.activities(now);
        if let Some((builder, _)) = &mut activities {
            fields.iter().for_each(|(row, fields)| builder.add(Input::Call(edges[row], Some(fields))));
            self.activity.for_each(|activity| builder.add(Input::Activity(activity)))?;
        }
        drop(fields);
        edges.retain(|&call| self.counts(call, now));
        let evidence = Evidence::new(edges, &flagged, &cleared).with_fields(activities);
        let standing = &HashSet::<_>::from_iter(flagged) - &HashSet::from_iter(cleared);
        if let without_calls @ 1.. = standing.len() - evidence.counts()[1] {
            eprintln!(
                "{without_calls} of the {} flagged numbers have no calls here, and are left out.",
                standing.len()
            );
        }
        Ok((evidence, bad_rows))
    }

    pub fn sample(&self, people: usize) -> Result<(Evidence, BadRows)> {
        let [flagged, cleared] = self.graph.read_marks()?;
        let (calls, bad_rows) = self.graph.check()?;
        let mut now = 0;
        if self.window.is_some() {
            eprintln!("Looking for the latest call.");
            calls.for_each_call(|call, _| now = stream_time_after(now, call))?;
        }
        let evidence = Evidence::sample(people, [&flagged, &cleared], self.activities(now), |visit| {
            eprintln!("Reading the calls.");
            calls.for_each_call(|call, fields| {
                if self.counts(call, now) {
                    visit(Input::Call(call, fields));
                }
            })?;
            self.activity.for_each(|activity| visit(Input::Activity(activity)))
        })?;
        Ok((evidence, bad_rows))
    }

    fn activities(&self, now: Time) -> Option<(ActivitiesBuilder, &Prefixes)> {
        let of_calls = self.window.map(|window| ActivitiesBuilder::new(window, now));
        Some((self.activity.path().map(|_| ActivitiesBuilder::for_exported()).or(of_calls)?, self.costly))
    }

    fn counts(&self, call: Edge, now: Time) -> bool {
        self.window.is_none_or(|window| window.counts(call.src, call.time, now))
    }
}

fn stream_time_after(now: Time, call: Edge) -> Time {
    if call.src == call.dst { now } else { now.max(call.time) }
}
