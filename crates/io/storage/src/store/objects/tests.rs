//! Endpoints in memory that are slow or frozen. The clock is virtual, so no result depends on the machine's speed.

use std::time::Duration;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt};
use tokio::time::{Instant, sleep, timeout};

use super::*;

const QUICK: Duration = Duration::from_millis(10);
const SLOW: Duration = Duration::from_secs(4);
const FROZEN: Duration = Duration::from_secs(3600);

type Server = Arc<ThrottledStore<Arc<dyn ObjectStore>>>;

fn server(objects: Arc<dyn ObjectStore>, delay: Duration) -> Server {
    let server = Arc::new(ThrottledStore::new(objects, ThrottleConfig::default()));
    set_delay(&server, delay);
    server
}

fn set_delay(server: &Server, delay: Duration) {
    server.config_mut(|it| {
        [it.wait_get_per_call, it.wait_put_per_call, it.wait_list_per_call, it.wait_delete_per_call] = [delay; 4];
    });
}

fn over(servers: &[Server]) -> Objects {
    Objects::over(servers.iter().map(|server| server.clone() as Endpoint).collect(), None, &Handle::current())
}

async fn call(store: &Objects, objects: &InMemory, name: &str) {
    match name {
        "get" => assert_eq!(store.get("a/old").await.unwrap(), "old"),
        "get again" => assert_eq!(store.get_again("a/old", 1).await.unwrap(), "old"),
        "find" => assert_eq!(store.contains("a/old").await, Ok(true)),
        "miss" => assert_eq!(store.contains("a/none").await, Ok(false)),
        "list" => assert_eq!(store.list("a").await.unwrap(), ["a/old"]),
        "put" => assert!(store.put("b", "new".into()).await.is_ok() && objects.head(&"b".into()).await.is_ok()),
        "delete" => assert!(store.delete("a/old").await.is_ok() && objects.head(&"a/old".into()).await.is_err()),
        _ => store.delete("a/none").await.unwrap(),
    }
}

#[tokio::test(start_paused = true)]
async fn no_call_waits_for_slow_or_frozen_endpoints_while_another_answers() {
    for (delay, harmed) in [SLOW, FROZEN].into_iter().flat_map(|delay| (1..15).map(move |harmed| (delay, harmed))) {
        for name in ["get", "get again", "find", "miss", "list", "put", "delete", "delete nothing"] {
            let objects = Arc::new(InMemory::new());
            objects.put(&"a/old".into(), "old".into()).await.unwrap();
            let delays = [0, 1, 2, 3].map(|index| if harmed >> index & 1 == 1 { delay } else { QUICK });
            let store = over(&delays.map(|delay| server(objects.clone(), delay)));
            // An endpoint may be the only one to know of an object, so it is waited for until it is known to lag.
            let limits: &[u64] = match name {
                "list" if delay == SLOW => &[5],
                "miss" | "list" => &[6, 1],
                "put" | "delete" | "delete nothing" => &[2, 1],
                _ => &[1],
            };
            for seconds in limits {
                let outcome = timeout(Duration::from_secs(*seconds), call(&store, &objects, name)).await;
                assert!(outcome.is_ok(), "{name} took over {seconds} s with {delays:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_endpoint_that_alone_knows_of_an_object_is_heard_again_once_it_has_recovered() {
    let objects = Arc::new(InMemory::new());
    objects.put(&"new".into(), "new".into()).await.unwrap();
    let servers = [server(Arc::new(InMemory::new()), QUICK), server(objects, FROZEN)];
    let store = over(&servers);
    assert!(matches!(store.get("new").await, Err(StoreError::Unavailable(_))));

    set_delay(&servers[1], SLOW);
    assert_eq!(store.get("new").await.unwrap(), "new");
    set_delay(&servers[1], 50 * QUICK);
    assert_eq!(store.contains("none").await, Ok(false));
    sleep(SLOW).await;
    assert_eq!(store.contains("new").await, Ok(true));
}

#[tokio::test(start_paused = true)]
async fn an_endpoint_that_stays_slow_after_the_others_is_left() {
    let objects = Arc::new(InMemory::new());
    objects.put(&"old".into(), "old".into()).await.unwrap();
    let servers = [SLOW; 2].map(|delay| server(objects.clone(), delay));
    let store = over(&servers);
    assert_eq!(store.contains("old").await, Ok(true));

    set_delay(&servers[1], QUICK);
    let began = Instant::now();
    store.put("new", "new".into()).await.unwrap();
    assert!(began.elapsed() < SLOW / 2);
}

#[tokio::test(start_paused = true)]
async fn a_listing_comes_from_the_endpoint_that_took_the_writes_though_another_is_quicker() {
    let servers = [25 * QUICK, QUICK].map(|delay| server(Arc::new(InMemory::new()), delay));
    over(&servers).put("a/first", "new".into()).await.unwrap();
    set_delay(&servers[0], SLOW);
    let store = over(&servers);
    assert_eq!(store.contains("none").await, Ok(false));
    assert_eq!(store.list("a").await.unwrap(), ["a/first"]);

    store.put("b/second", "new".into()).await.unwrap();
    assert_eq!(store.list("b").await.unwrap(), ["b/second"]);
}
