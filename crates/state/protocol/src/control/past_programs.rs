//! Which programs and models were served at past cutoffs, so that the past is never scored with today's by mistake.

use std::collections::VecDeque;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tidewater_model::hash::Digest;
use tidewater_model::{Position, Superstep};
use tidewater_programs::{ModelFile, ProgramSpec};

use super::replica::Declaration;
use super::state::ControlState;

/// Both limits keep the control log's snapshots small. The second is about ten models of the built-in one's size.
const PERIODS_KEPT: usize = 128;
const MODEL_BYTES_KEPT: usize = 256 << 10;

/// What has been served, period by period.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastPrograms {
    /// Oldest first. Each begins at the cutoff at which the one before it ended.
    periods: VecDeque<Period>,
    /// The models of the latest periods, newest first.
    models: VecDeque<ModelFile>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Period {
    last_superstep: Superstep,
    last_cutoff: Position,
    /// Those that were on, with their models taken out. `None` if they are not known.
    programs: Option<Vec<(ProgramSpec, Option<Digest>)>>,
}

/// Why it cannot be said how a past cutoff was scored.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum PastError {
    #[error(
        "the cluster has no record of what was served then: that was before a restore, an upgrade or over a hundred changes"
    )]
    Unknown,
    #[error("that program was not served then, or was switched off")]
    NotServed,
    #[error("no superstep of that number can have had that cutoff")]
    Mismatch,
    #[error(
        "the programs or the model changed at that very cutoff, after superstep {0}, so the superstep must be named too"
    )]
    Ambiguous(Superstep),
    #[error("the model that was served then, {0}, is no longer kept")]
    ModelForgotten(Digest),
}

impl PastPrograms {
    /// A past of which nothing is known up to this declaration.
    pub(super) fn unknown_through(last: Declaration) -> Self {
        let mut past = Self::default();
        past.periods.push_back(Period { last_superstep: last.superstep, last_cutoff: last.cutoff, programs: None });
        past
    }

    /// The program of this name, or else the first, as it was served at a cutoff.
    pub fn program_at(
        &self,
        cutoff: Position,
        superstep: Option<Superstep>,
        name: Option<&str>,
    ) -> Result<ProgramSpec, PastError> {
        let starts = [(0, 0)].into_iter().chain(self.periods.iter().map(|it| (it.last_superstep, it.last_cutoff)));
        let covers = |((after, first_cutoff), period): &((Superstep, Position), &Period)| {
            (*first_cutoff..=period.last_cutoff).contains(&cutoff)
                && superstep.is_none_or(|superstep| *after < superstep && superstep <= period.last_superstep)
        };
        let periods = Vec::from_iter(starts.zip(&self.periods).filter(covers).map(|(_, period)| period));
        if periods.iter().all(|period| period.programs.is_none()) {
            let is_unknown = self.periods.front().is_some_and(|it| it.programs.is_none() && cutoff <= it.last_cutoff);
            return Err(if is_unknown { PastError::Unknown } else { PastError::Mismatch });
        }
        let found = periods.iter().filter_map(|period| {
            let program =
                period.programs.as_ref()?.iter().find(|(spec, _)| name.is_none_or(|name| spec.name == name))?;
            Some((period.last_superstep, program))
        });
        match Vec::from_iter(found.coalesce(|old, new| if old.1 == new.1 { Ok(new) } else { Err((old, new)) }))[..] {
            [] => Err(PastError::NotServed),
            [(_, (spec, digest))] => {
                let kept =
                    |digest| self.models().find(|it| it.digest() == digest).ok_or(PastError::ModelForgotten(digest));
                Ok(ProgramSpec { model: digest.map(kept).transpose()?.cloned(), ..spec.clone() })
            }
            [(boundary, _), ..] => Err(PastError::Ambiguous(boundary)),
        }
    }

    /// The models that are still kept.
    pub fn models(&self) -> impl Iterator<Item = &ModelFile> {
        self.models.iter()
    }

    /// Takes note that these programs were served up to a declaration.
    pub(super) fn close(&mut self, programs: &[ProgramSpec], last: Declaration) {
        if last.superstep <= self.periods.back().map_or(0, |period| period.last_superstep) {
            return;
        }
        let running = programs.iter().filter(|spec| !spec.is_off);
        let without_model = |spec: &ProgramSpec| {
            (ProgramSpec { model: None, ..spec.clone() }, spec.model.as_ref().map(ModelFile::digest))
        };
        let programs = Some(running.clone().map(without_model).collect());
        self.periods.push_back(Period { last_superstep: last.superstep, last_cutoff: last.cutoff, programs });
        if self.periods.len() > PERIODS_KEPT {
            self.periods.pop_front();
            self.periods[0].programs = None;
        }
        for model in running.flat_map(|spec| &spec.model) {
            self.models.retain(|kept| kept != model);
            self.models.push_front(model.clone());
        }
        while self.models().map(ModelFile::packed_bytes).sum::<usize>() > MODEL_BYTES_KEPT {
            self.models.pop_back();
        }
    }
}

impl ControlState {
    /// What has been served, with the present programs as a period that has no end.
    pub fn past_programs(&self) -> PastPrograms {
        let mut past = self.past_programs.clone();
        let never = Declaration { superstep: Superstep::MAX, cutoff: Position::MAX, ..Declaration::default() };
        past.close(&self.served.programs, never);
        past
    }
}

#[cfg(test)]
mod tests {
    use tidewater_model::hash::mix;

    use super::*;

    fn learned(model: &str) -> ProgramSpec {
        ProgramSpec { model: Some(ModelFile::new(model)), .."learned".into() }
    }

    fn at(superstep: Superstep, cutoff: Position) -> Declaration {
        Declaration { superstep, cutoff, ..Declaration::default() }
    }

    #[test]
    fn a_cutoff_has_the_programs_of_its_own_period_or_a_reason_why_not() {
        let mut past = PastPrograms::unknown_through(at(10, 5));
        past.close(&[learned("old"), "plain".into()], at(20, 8));
        past.close(&[learned("never served")], at(20, 8));
        past.close(&[learned("new"), "plain".into()], at(30, 12));
        past.close(&[ProgramSpec { is_off: true, ..learned("new") }, "plain".into()], at(40, 15));
        for (cutoff, superstep, name, found) in [
            (4, None, None, Err(PastError::Unknown)),
            (5, None, None, Ok(learned("old"))),
            (5, Some(10), None, Err(PastError::Unknown)),
            (7, None, None, Ok(learned("old"))),
            (7, Some(21), None, Err(PastError::Mismatch)),
            (8, None, None, Err(PastError::Ambiguous(20))),
            (8, Some(20), None, Ok(learned("old"))),
            (8, Some(21), None, Ok(learned("new"))),
            (8, None, Some("plain"), Ok("plain".into())),
            (9, None, Some("learned"), Ok(learned("new"))),
            (13, None, Some("learned"), Err(PastError::NotServed)),
        ] {
            assert_eq!(past.program_at(cutoff, superstep, name), found, "{cutoff} {superstep:?} {name:?}");
        }
    }

    #[test]
    fn what_no_longer_fits_is_refused_and_never_taken_for_a_later_model() {
        let model = |number: u64| learned(&(0..1000).map(|it| mix(number << 32 | it)).join(""));
        let mut past = PastPrograms::default();
        (1..=200).for_each(|number| past.close(&[model(number)], at(number, 10 * number)));
        let forgotten = PastError::ModelForgotten(model(100).model.unwrap().digest());
        let found = [15, 995, 1985].map(|cutoff| past.program_at(cutoff, None, None));
        assert_eq!(found, [Err(PastError::Unknown), Err(forgotten), Ok(model(199))]);
    }
}
