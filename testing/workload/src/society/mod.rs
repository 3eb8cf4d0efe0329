//! One week of one operator's calls, held in memory, for training scores and judging them.
//!
//! A [`World`](crate::World) can be of any size and changes for ever, but each edge must be a function of one person,
//! which allows few kinds of network. A model that knows only those takes every other close-knit group for a ring. So a
//! society gives up the stream, and its seed draws nearly everything: the honest background, people's habits, the
//! styles of fraud, the honest groups that look like it, and how analysts come to flag numbers.

mod background;
mod flags;
mod groups;
mod people;
mod records;
mod shapes;

use tidewater_model::{Edge, VertexId};

pub use self::background::Background;
use self::groups::Style;
use self::people::People;
pub use self::records::{Records, Survey};
use crate::InvalidWorkload;
use crate::model::within;
use crate::people::NUMBER_FIRST;
use crate::rng::{Purpose, Rng};

/// A graph, its flags, and the truth about it.
///
/// ```
/// use tidewater_workload::{Background, Society};
///
/// let society = Society::new(5_000, 7, Some(Background::Villages))?;
/// assert!(society.edges.len() > 5_000 && !society.rings.is_empty());
/// # Ok::<(), tidewater_workload::InvalidWorkload>(())
/// ```
#[derive(Clone, Debug, PartialEq)]
pub struct Society {
    /// How most of its honest people are connected.
    pub background: Background,
    /// In order, and each once.
    pub edges: Vec<Edge>,
    /// In order. Some are mistaken.
    pub flags: Vec<VertexId>,
    /// The members of each fraud ring.
    pub rings: Vec<Vec<VertexId>>,
}

impl Society {
    /// The seed chooses the background too, unless one is given.
    pub fn new(subscribers: u32, seed: u64, background: Option<Background>) -> Result<Self, InvalidWorkload> {
        let (society, people) = Self::without_edges(
            Survey { background, has_rings: true, ..Survey::new(subscribers, seed) },
            NUMBER_FIRST,
        )?;
        Ok(Self { edges: people.into_edges(), ..society })
    }

    /// The people still have the edges.
    fn without_edges(survey: Survey, first_number: VertexId) -> Result<(Self, People), InvalidWorkload> {
        let Survey { subscribers, seed, background, has_rings, .. } = survey;
        within("the number of subscribers in a society", subscribers.into(), 2_000.0..=5e6)?;
        let root = Rng::new(seed, Purpose::Society);
        let background = background.unwrap_or_else(|| root.of(0).pick(&Background::ALL));
        let mut people = People::new(subscribers, first_number, root.of(1));
        background.settle(&mut people, root.of(2));

        let mut rng = root.of(3);
        let fraud_members = f64::from(subscribers) * rng.log_between(0.003, 0.015);
        let look_alike_members = fraud_members * rng.log_between(0.3, 8.0);
        let fraud = Vec::from_iter((0..=rng.below(6)).map(|_| Style::of_fraud(&people.habits, &mut rng)));
        let honest = Vec::from_iter((0..=rng.below(6)).map(|_| Style::of_look_alike(&people.habits, &mut rng)));
        let rings = if has_rings { groups::form(&fraud, fraud_members, &mut people, root.of(4)) } else { Vec::new() };
        let look_alikes = groups::form(&honest, look_alike_members, &mut people, root.of(5));

        let flags = flags::choose(&rings, &look_alikes, &people, root.of(6));
        let mut flags = Vec::from_iter(flags.into_iter().map(|person| people.number(person)));
        flags.sort_unstable();
        flags.dedup();
        let numbers = |ring: &groups::Group| ring.members.iter().map(|&member| people.number(member)).collect();
        Ok((Self { background, flags, rings: rings.iter().map(numbers).collect(), edges: Vec::new() }, people))
    }
}
