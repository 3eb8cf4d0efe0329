//! The planted truth about a number.

use std::str::FromStr;

use crate::InvalidWorkload;

/// What a planted number does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trade {
    /// Rings many people once, so that they call a costly number back.
    Wangiri,
    /// Passes calls from abroad off as local ones.
    SimBox,
    /// International revenue share fraud: long calls to numbers whose fees the fraudster shares.
    Irsf,
    /// Accounts under false names, which share a few handsets.
    SubscriptionRing,
    /// Cold calls in shifts, and long talks with the few who fall for them.
    ScamCentre,
    /// A fraud ring that shows only in who calls whom.
    Ring,
    /// A taxi driver or a courier.
    Driver,
    /// An agent who takes customers' calls, and returns them.
    CallCentre,
    /// A lawful cold caller.
    Telemarketer,
    /// A SIM through which an office's desks call out.
    OfficeGateway,
    /// A trader, a doctor or an agent, who is on the phone far more than most.
    Business,
    /// A member of a household that shares its phones, or somebody whose SIM has been in a shop's.
    SharedPhone,
    /// Somebody who calls abroad for a few days, from many cells.
    Traveller,
    /// Somebody who talks to relatives or partners abroad far more than most migrants do.
    Expatriate,
    /// A meter or a tracker that texts its owner, or a service that texts everyone.
    Machine,
    /// Any of the many services that ring strangers. Only a [crowded](crate::Survey::is_crowded) society has them.
    Service,
}

impl Trade {
    /// Whether a score should find it.
    pub fn is_fraud(self) -> bool {
        self <= Self::Ring
    }

    /// What files call it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Wangiri => "wangiri",
            Self::SimBox => "sim_box",
            Self::Irsf => "irsf",
            Self::SubscriptionRing => "subscription_ring",
            Self::ScamCentre => "scam_centre",
            Self::Ring => "ring",
            Self::Driver => "driver",
            Self::CallCentre => "call_centre",
            Self::Telemarketer => "telemarketer",
            Self::OfficeGateway => "office_gateway",
            Self::Business => "business",
            Self::SharedPhone => "shared_phone",
            Self::Traveller => "traveller",
            Self::Expatriate => "expatriate",
            Self::Machine => "machine",
            Self::Service => "service",
        }
    }
}

/// How hard a fraud tries to pass for honest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Camouflage {
    /// It calls as much as it can, and hardly hides.
    None,
    /// It calls less, and takes up some disguises.
    Some,
    /// It calls little from each number, and takes up most disguises: texts, friends, moving about, more handsets.
    Careful,
}

impl Camouflage {
    /// In order.
    pub const ALL: [Self; 3] = [Self::None, Self::Some, Self::Careful];

    /// What files and options call it.
    pub fn name(self) -> &'static str {
        ["none", "some", "careful"][self as usize]
    }
}

impl FromStr for Camouflage {
    type Err = InvalidWorkload;

    fn from_str(name: &str) -> Result<Self, InvalidWorkload> {
        Self::ALL.into_iter().find(|it| it.name() == name).ok_or(InvalidWorkload::Camouflage)
    }
}

/// A number's part in a fraud, or in something honest that resembles one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Role {
    /// What it does.
    pub trade: Trade,
    /// The honest have none.
    pub camouflage: Camouflage,
    /// The same for those who work together, and for nobody else.
    pub group: u64,
}

impl Role {
    /// Rings and crews are numbered apart, so rings get the even groups and crews the odd ones.
    pub(crate) fn in_ring(ring: u64) -> Self {
        Self { trade: Trade::Ring, camouflage: Camouflage::None, group: 2 * ring }
    }

    /// Whether a number counts as having this role, given whether it has made a call in it. A line that will be hacked
    /// tomorrow is honest today, but an account under a false name never is.
    pub(crate) fn counts(self, has_struck: bool) -> bool {
        has_struck || !matches!(self.trade, Trade::Wangiri | Trade::SimBox | Trade::Irsf | Trade::ScamCentre)
    }

    pub(super) fn in_crew(crew: u64, trade: Trade, camouflage: Camouflage) -> Self {
        Self { trade, camouflage, group: 2 * crew + 1 }
    }
}
