//! Every worker's last report, kept up to date by differences.
//!
//! Placement needs each worker's load on every worker, and any may be asked for a summary. Whole reports from all to all
//! would be most of a large cluster's control traffic. Few figures change in a superstep, and those by little.

use bytemuck::{Pod, Zeroable};
use tidewater_exchange::{Aggregate, Channel, Inbox, Outbox, Peers};
use tidewater_model::format::{append, take};
use tidewater_model::hash::mix;
use tidewater_placement::{LoadReport, Signal};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::results::WorkerReport;

/// The sum of the hashes of all workers' reports, by which one that has changed in memory is noticed.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct ReportsChecksum(u64);

impl Aggregate for ReportsChecksum {
    const TAG: [u8; 4] = *b"rept";
}

#[derive(Default)]
pub(crate) struct ReportLog {
    /// A repair may end a term within an exchange, so each term starts from nothing.
    term: u64,
    /// By position.
    reports: Vec<WorkerReport>,
}

impl ReportLog {
    /// Tells every worker how this one's report differs from its last.
    pub(crate) fn send(&mut self, peers: &Peers, report: WorkerReport, outbox: &mut Outbox) {
        if self.term != peers.epoch().term.number || self.reports.is_empty() {
            (self.term, self.reports) = (peers.epoch().term.number, vec![Default::default(); peers.worker_count()]);
        }
        let (mut changed, mut differences) = (0_u64, Vec::new());
        for (bit, (new, old)) in figures(report).into_iter().zip(figures(self.reports[peers.position()])).enumerate() {
            if new != old {
                changed |= 1 << bit;
                append(&mut differences, &(new.wrapping_sub(old) as i64));
            }
        }
        let mut message = Vec::new();
        append(&mut message, &changed);
        message.extend(differences);
        outbox.broadcast_bytes(Channel::Reports, message);
        outbox.add(ReportsChecksum(hash(report)));
    }

    /// Takes in what all have sent, and returns their reports by position.
    pub(crate) fn receive(&mut self, inbox: &Inbox) -> Result<Vec<WorkerReport>, EpochError> {
        if inbox.messages(Channel::Reports).count() != self.reports.len() {
            return Err(EpochError::Inconsistent("there is not one report from each worker"));
        }
        for (report, (_, mut message)) in self.reports.iter_mut().zip(inbox.messages(Channel::Reports)) {
            let (mut changed, mut outcome) = (take::<u64>(&mut message)?, Ok(()));
            edit_figures(report, |figure| {
                if changed & 1 == 1 && outcome.is_ok() {
                    outcome = take(&mut message).map(|difference| *figure = figure.wrapping_add_signed(difference));
                }
                changed >>= 1;
            });
            outcome?;
        }
        if self.reports.iter().copied().map(hash).fold(0, u64::wrapping_add) != inbox.sum::<ReportsChecksum>().0 {
            return Err(EpochError::Inconsistent("the workers' reports are not those that they have sent"));
        }
        Ok(self.reports.clone())
    }
}

/// Visits every figure of a report. Those that change most often come first, which keeps the set of changed ones short.
fn edit_figures(report: &mut WorkerReport, mut edit: impl FnMut(&mut u64)) {
    let WorkerReport {
        share:
            LoadReport { vertices, load, edges, cut_edges, mirrors, signal: Signal { figures, passes }, is_vacant: _ },
        resident_mebibytes,
        limit_mebibytes,
        marks,
        busy_milliseconds,
        late_milliseconds,
        most_marks,
        program_slot_bytes,
    } = report;
    let mut limit = limit_mebibytes.map_or(0, |limit| limit + 1);
    [busy_milliseconds, late_milliseconds, vertices, load, edges, cut_edges, mirrors, resident_mebibytes]
        .into_iter()
        .chain(figures)
        .chain([marks, passes, program_slot_bytes, &mut limit])
        .chain(most_marks.iter_mut().flat_map(|(token, count)| [token, count]))
        .for_each(&mut edit);
    *limit_mebibytes = limit.checked_sub(1);
}

fn figures(mut report: WorkerReport) -> Vec<u64> {
    let mut figures = Vec::new();
    edit_figures(&mut report, |figure| figures.push(*figure));
    figures
}

fn hash(mut report: WorkerReport) -> u64 {
    let mut hash = 0;
    edit_figures(&mut report, |figure| hash = mix(hash ^ *figure));
    hash
}

#[cfg(test)]
mod tests {
    use tidewater_exchange::in_memory;
    use tidewater_protocol::settings::Settings;

    use super::*;

    /// A worker's report in a superstep. Figures rise, fall, stay and jump.
    fn report(rank: usize, superstep: u64) -> WorkerReport {
        let (mut report, mut number) = (WorkerReport::default(), rank as u64);
        edit_figures(&mut report, |figure| {
            number += 1;
            *figure = [7_000_000 + superstep, 9 - superstep, number, mix(number + superstep / 2)][number as usize % 4];
        });
        report
    }

    #[test]
    fn every_worker_has_every_report_exactly_and_small_changes_take_few_bytes() {
        let bytes = in_memory(4, Settings::default(), async |mut peers| {
            let (mut log, mut bytes) = (ReportLog::default(), Vec::new());
            for superstep in 0..4 {
                let mut outbox = Outbox::default();
                log.send(&peers, report(peers.rank(), superstep), &mut outbox);
                let inbox = peers.exchange(outbox).await?;
                assert_eq!(log.receive(&inbox)?, Vec::from_iter((0..4).map(|rank| report(rank, superstep))));
                bytes.push(inbox.bytes(Channel::Reports) / 4);
            }
            Ok(bytes)
        });
        assert!(matches!(bytes.unwrap()[0][..], [80..200, 0..=16, 60..200, 0..=16]));
    }

    #[test]
    fn a_report_that_has_changed_in_memory_is_noticed() {
        let outcome = in_memory(2, Settings::default(), async |mut peers| {
            let (mut log, mut outbox) = (ReportLog::default(), Outbox::default());
            log.send(&peers, report(peers.rank(), 0), &mut outbox);
            log.reports[1].share.load ^= u64::from(peers.is_leader());
            Ok(log.receive(&peers.exchange(outbox).await?).is_ok())
        });
        assert_eq!(outcome.unwrap(), [false, true]);
    }
}
