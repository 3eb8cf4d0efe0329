//! Subscribers' whole activities, and who shares their handsets.

use tidewater_api::{Activities, SubscriberActivity};
use tidewater_frontend::{Pin, ReadError};
use tidewater_model::{Activity, VertexId, Window};

/// Those of some subscribers. Numbers that are not in the graph are left out.
pub async fn activities(pin: &Pin, ids: &[VertexId]) -> Result<Activities, ReadError> {
    let results = pin.lookup(ids).await?;
    let found = Vec::from_iter(results.iter().flatten());
    let packed = pin.whole_activities(&found).await?;
    let activities = Vec::from_iter(found.iter().zip(&packed).map(|(result, bytes)| unpacked(pin, result.id, bytes)));
    let shared = shared_handsets(pin, &activities).await?;
    let subscribers = found.iter().zip(activities).zip(shared).map(|((result, activity), shared_handsets)| {
        let packed = (!activity.is_empty()).then(|| hex::encode(activity.exported()));
        SubscriberActivity { id: result.id, packed, shared_handsets }
    });
    Ok(Activities { subscribers: subscribers.collect() })
}

/// A view of what [`Pin::whole_activities`] gave for a subscriber.
pub fn unpacked<'a>(pin: &Pin, id: VertexId, bytes: &'a [u8]) -> Activity<'a> {
    let window = pin.layout().epoch.settings.window;
    window.map(|length| Activity::new(id, Window::new(length), bytes)).unwrap_or_default()
}

/// For each of some subscribers' activities, the other users of each handset that it shares.
pub async fn shared_handsets(pin: &Pin, activities: &[Activity<'_>]) -> Result<Vec<Vec<Vec<VertexId>>>, ReadError> {
    let handsets = activities.iter().flat_map(|it| it.handsets()).map(|link| link.value).collect();
    let users = pin.handset_users(handsets).await?;
    let shared = |activity: &Activity<'_>| {
        let others =
            |users: &Vec<VertexId>| Vec::from_iter(users.iter().copied().filter(|&it| it != activity.caller()));
        let handsets = activity.handsets().filter_map(|link| users.get(&link.value));
        handsets.map(others).filter(|others| !others.is_empty()).collect()
    };
    Ok(activities.iter().map(shared).collect())
}
