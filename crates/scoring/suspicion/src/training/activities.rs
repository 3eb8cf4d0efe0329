//! The activities that a cluster would hold, made from call records on all cores.

use rayon::prelude::*;
use tidewater_model::hash::Map;
use tidewater_model::{Activity, ActivityEditor, CallRecord, Edge, Fields, Time, VertexId, Window};

/// So many records wait to be added together, since each edit writes a whole activity again.
const WAITING_MAX: usize = 1 << 22;

/// One row of what is learned from.
#[derive(Clone, Copy, Debug)]
pub enum Input<'a> {
    /// Some calls on one edge, or one call with its fields.
    Call(Edge, Option<Fields>),
    /// A whole activity, as a cluster exports it.
    Activity(Activity<'a>),
}

impl From<Edge> for Input<'_> {
    fn from(edge: Edge) -> Self {
        Self::Call(edge, None)
    }
}

impl Input<'_> {
    /// That of a call.
    pub fn edge(self) -> Option<Edge> {
        if let Self::Call(edge, _) = self { Some(edge) } else { None }
    }

    pub(super) fn caller(self) -> VertexId {
        match self {
            Self::Call(edge, _) => edge.src,
            Self::Activity(activity) => activity.caller(),
        }
    }

    pub(super) fn for_each_handset(self, visit: impl FnMut(u64)) {
        match self {
            Self::Call(_, fields) => {
                fields.iter().map(|it| Fields::handset(it.imei)).filter(|&imei| imei != 0).for_each(visit)
            }
            Self::Activity(activity) => activity.handsets().map(|link| link.value).for_each(visit),
        }
    }
}

/// Some callers' activities at one stream time.
///
/// ```
/// use tidewater_model::{Edge, GivenFields, Window};
/// use tidewater_suspicion::{ActivitiesBuilder, Input};
///
/// let fields = GivenFields { duration: Some(95), ..GivenFields::default() }.resolve();
/// let mut builder = ActivitiesBuilder::new(Window::new(3_600), 1_800_000_000);
/// for time in [1_700_000_000, 1_799_999_000, 1_800_000_000] {
///     builder.add(Input::Call(Edge { src: 7, dst: 8, weight: 1, time }, fields));
/// }
/// assert_eq!(builder.finish().get(7).totals().seconds, 190);
/// ```
pub struct Activities {
    window: Window,
    packed: Map<VertexId, Box<[u8]>>,
}

/// Takes records in any order. Its memory grows with the callers, and not with their calls.
pub struct ActivitiesBuilder {
    activities: Activities,
    now: Time,
    waiting: Vec<CallRecord>,
}

impl Activities {
    /// It is empty for a number that has none.
    pub fn get(&self, caller: VertexId) -> Activity<'_> {
        Activity::new(caller, self.window, self.packed.get(&caller).map_or(&[], |bytes| bytes))
    }
}

impl ActivitiesBuilder {
    /// No record may be later than `now`.
    pub fn new(window: Window, now: Time) -> Self {
        Self { activities: Activities { window, packed: Map::default() }, now, waiting: Vec::new() }
    }

    /// One that will be given only whole activities, which bring their window with them.
    pub fn for_exported() -> Self {
        Self::new(Activity::default().window(), 0)
    }

    /// A call that has left the window has no effect, and nor has one from a number to itself.
    pub fn add(&mut self, input: Input) {
        match input {
            Input::Call(edge, Some(fields)) if edge.src != edge.dst => self.waiting.push(CallRecord::new(edge, fields)),
            Input::Call(..) => {}
            Input::Activity(activity) => {
                self.activities.window = activity.window();
                self.activities.packed.insert(activity.caller(), activity.bytes().into());
            }
        }
        if self.waiting.len() == WAITING_MAX {
            self.flush();
        }
    }

    /// The activities of all who have called.
    pub fn finish(mut self) -> Activities {
        self.flush();
        self.activities
    }

    fn flush(&mut self) {
        self.waiting.par_sort_unstable_by_key(|record| record.src);
        let edit = |editor: &mut ActivityEditor, records: &[CallRecord]| {
            let caller = records[0].src;
            (caller, Box::from(editor.edit(self.activities.get(caller), self.now, records).bytes))
        };
        let by_caller = self.waiting.par_chunk_by(|one, next| one.src == next.src);
        let edited: Vec<_> = by_caller.map_init(ActivityEditor::default, edit).collect();
        self.activities.packed.extend(edited);
        self.waiting.clear();
    }
}
