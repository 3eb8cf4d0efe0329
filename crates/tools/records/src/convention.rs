//! How a file writes numbers that have neither a plus nor a leading zero, which settles those that fit both readings.
//!
//! The whole file is judged, so the order of its rows does not matter. Evidence for one convention also counts against
//! the other, so a file that grows can lose its convention, but never change it for the other.

use std::collections::BTreeSet;

use tidewater_model::VertexId;

use crate::Preference;

/// How many different numbers must show a convention. One alone may be a mistake, however often it comes.
const WITNESSES_MIN: usize = 2;

/// What a file's bare numbers show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Convention {
    /// Some are national, and none can only be international.
    National,
    /// Most can only be international, as in Tidewater's exports, and none is national.
    International,
    /// It has both kinds.
    Mixed,
    /// It has too few of either kind, or is a pipe, which cannot be read twice.
    Unknown,
}

impl Convention {
    /// How to read the file's ambiguous numbers, unless they are to be refused.
    pub fn preference(self) -> Option<Preference> {
        match self {
            Self::National => Some(Preference::National),
            Self::International => Some(Preference::International),
            Self::Mixed | Self::Unknown => None,
        }
    }

    /// A sentence for the user.
    pub fn describe(self) -> &'static str {
        match self {
            Self::National => {
                "Its numbers without a + are national, so those that fit both readings are read as national."
            }
            Self::International => {
                "Its numbers without a + begin with their country's code, so those that fit both readings are read as \
                 international."
            }
            Self::Mixed => {
                "Its numbers without a + are of both kinds, national and international, so those that fit both readings \
                 need --if-ambiguous."
            }
            Self::Unknown => {
                "Too few of its numbers without a + show how it writes them, or it is a pipe, so those that fit both \
                 readings need --if-ambiguous."
            }
        }
    }
}

/// What one bare number shows of its writer's convention.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Clue {
    /// No country's numbers have such digits after a plus, so Tidewater cannot have printed them.
    OnlyNational(VertexId),
    /// It is read as national, but might be the printed id of a foreign number that is not valid.
    LikelyNational(VertexId),
    /// It fits both readings.
    Ambiguous,
    /// It has not even the length of a national number as those are written.
    OnlyInternational(VertexId),
    /// It has a national prefix after its country's code, which Tidewater never prints.
    Prefixed(VertexId),
    /// It has some other form that Tidewater never prints, and shows nothing more.
    NotPrinted,
}

/// The clues of one file.
#[derive(Default)]
pub(crate) struct Tally {
    /// Up to [`WITNESSES_MIN`] numbers of each kind.
    national_witnesses: BTreeSet<VertexId>,
    international_witnesses: BTreeSet<VertexId>,
    has_only_national: bool,
    has_other_forms: bool,
    national: u64,
    international: u64,
    ambiguous: u64,
}

impl Tally {
    pub(crate) fn add(&mut self, clue: Clue) {
        let keep = |witnesses: &mut BTreeSet<VertexId>, id| {
            if witnesses.len() < WITNESSES_MIN {
                witnesses.insert(id);
            }
        };
        match clue {
            Clue::OnlyNational(id) | Clue::LikelyNational(id) | Clue::Prefixed(id) => {
                self.has_other_forms |= matches!(clue, Clue::Prefixed(_));
                self.has_only_national |= matches!(clue, Clue::OnlyNational(_));
                self.national += 1;
                keep(&mut self.national_witnesses, id);
            }
            Clue::Ambiguous => self.ambiguous += 1,
            Clue::NotPrinted => self.has_other_forms = true,
            Clue::OnlyInternational(id) => {
                self.international += 1;
                keep(&mut self.international_witnesses, id);
            }
        }
    }

    /// Whether some number is written as Tidewater prints no phone number.
    pub(crate) fn rules_out_ids(&self) -> bool {
        self.has_only_national || self.has_other_forms
    }

    /// Whether the numbers that are likely to be national may as well be the ids of foreign ones. In an export every call
    /// has one of the operator's own subscribers, with the country's code, so they are half of the numbers at most.
    pub(crate) fn suggests_ids(&self) -> bool {
        !self.rules_out_ids()
            && self.national > 0
            && self.international_witnesses.len() == WITNESSES_MIN
            && self.international + self.ambiguous >= self.national
    }

    /// Under [`Edition::Earlier`](crate::Edition), numbers that were only likely to be national had to outnumber the ties.
    pub(crate) fn earlier_convention(&self) -> Convention {
        match self.convention() {
            Convention::National if !self.has_only_national && self.national <= self.ambiguous => Convention::Unknown,
            convention => convention,
        }
    }

    pub(crate) fn convention(&self) -> Convention {
        if self.national > 0 && self.international > 0 {
            Convention::Mixed
        } else if self.national_witnesses.len() == WITNESSES_MIN {
            Convention::National
        } else if self.international_witnesses.len() == WITNESSES_MIN && self.international > self.ambiguous {
            // A file of national numbers has some foreign ones too, and all of its own might be ambiguous.
            Convention::International
        } else {
            Convention::Unknown
        }
    }
}
