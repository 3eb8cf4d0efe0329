use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use parking_lot::Mutex;
use tidewater_workload::Model;

use super::*;
use crate::Latency;
use crate::plan::tests::plan;
use crate::processes::Processes;

/// A gateway that answers from the superstep which `superstep_for` gives for a request's first line.
fn gateway(superstep_for: impl Fn(&str) -> u64 + Clone + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = url_of(&listener);
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let superstep_for = superstep_for.clone();
            std::thread::spawn(move || {
                for line in BufReader::new(&stream).lines().map_while(Result::ok).filter(|it| it.starts_with("GET")) {
                    let stamp = format!("Tidewater-Superstep: {}\r\nTidewater-Cutoff: 1", superstep_for(&line));
                    drop(
                        (&stream)
                            .write_all(format!("HTTP/1.1 200 OK\r\n{stamp}\r\nContent-Length: 0\r\n\r\n").as_bytes()),
                    );
                }
            });
        }
    });
    url
}

fn url_of(listener: &TcpListener) -> String {
    format!("http://{}", listener.local_addr().unwrap())
}

fn session(urls: &[String]) -> Arc<SessionState> {
    Arc::new(SessionState::new(Client::new(urls).unwrap(), Processes::new(None)))
}

#[tokio::test]
async fn reads_of_every_kind_are_answered_beside_a_frozen_gateway_and_a_dead_one() {
    let requests = Arc::new(Mutex::new(Vec::new()));
    let noted = requests.clone();
    let running = gateway(move |line| {
        noted.lock().push(line.to_owned());
        1
    });
    let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
    let dead = url_of(&TcpListener::bind("127.0.0.1:0").unwrap());
    let read_mix = ReadMix { floorless: 0.25, unknown: 0.5, screenings: 0.0 };
    for other in [url_of(&frozen), dead] {
        let state = session(&[other, running.clone()]);
        let plan = Plan { reads: 400.0, read_mix, ..plan(Model::new(5_000, 1), 1.0, 1) };
        read(state.clone(), &plan, state.now()).await.unwrap();
        let Latency { count, misses, .. } = state.recorder().periods.reads().summary();
        assert_eq!((count, misses), (400, 0));
        let requests = std::mem::take(&mut *requests.lock());
        let count_with = |part: &str| requests.iter().filter(|line| line.contains(part)).count();
        assert_eq!(requests.len(), 400);
        assert!((270..330).contains(&count_with("min_superstep")) && (170..230).contains(&count_with("subscribers/9")));
    }
}

#[tokio::test]
async fn an_answer_that_is_older_than_an_earlier_one_is_noticed() {
    let url = gateway(|line| if line.contains("subscribers/4 ") { 4 } else { 5 });
    let endpoints = vec![Endpoint::new(&url, &Default::default()).unwrap()];
    let readers = Readers::new(&session(&[url]));
    for (id, has_gone_back) in [(4, false), (5, false), (5, false), (4, true)] {
        let (sender, reads) = unbounded_channel();
        sender
            .send(vec![ScheduledRead { due: readers.state.now(), id, has_floor: false, is_screening: false }])
            .unwrap();
        drop(sender);
        let (thread, endpoints) = (readers.clone(), endpoints.clone());
        joined(spawn_blocking(move || thread.run_thread(endpoints, reads))).await.unwrap();
        assert_eq!(readers.went_back.get().is_some(), has_gone_back);
    }
}

#[tokio::test]
async fn a_stall_that_outlasts_its_reads_costs_no_connection_and_those_reads_are_never_sent() {
    let (thaw, requests) = (Arc::new(OnceLock::new()), Arc::new(Mutex::new(Vec::new())));
    let (thawed, noted) = (thaw.clone(), requests.clone());
    let url = gateway(move |line| {
        // Each connection has a thread of its own.
        noted.lock().push((std::thread::current().id(), line.contains("/v1/screen/")));
        *thawed.wait()
    });
    let state = session(&[url]);
    let read_mix = ReadMix { screenings: 1.0, ..ReadMix::default() };
    let plan = Plan { reads: 1000.0, read_mix, ..plan(Model::new(5_000, 1), 1.0, 7) };
    let thawing = async {
        while state.recorder().progress.unanswered_reads < 500 {
            sleep(SWEEP_INTERVAL).await;
        }
        thaw.set(1).unwrap();
    };
    tokio::join!(read(state.clone(), &plan, state.now()), thawing).0.unwrap();
    let (Latency { count, misses, .. }, requests) = (state.recorder().periods.reads().summary(), requests.lock());
    let connections = std::collections::HashSet::<_>::from_iter(requests.iter().map(|(thread, _)| thread)).len();
    assert!(count == 7000 && misses < count && connections <= 96, "{misses} missed, on {connections} connections");
    assert!(requests.len() <= 7000 - 500 + 96 && requests.iter().all(|&(_, is_screening)| is_screening));
}

#[tokio::test]
async fn reads_that_a_silent_gateway_has_taken_go_to_another_even_during_a_backlog() {
    let (silent, unasked) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(AtomicU64::new(10)));
    let noted = unasked.clone();
    let running = gateway(move |line| {
        noted.fetch_sub(line.contains("/screen/").into(), Ordering::Relaxed);
        1
    });
    let state = session(&[url_of(&silent), running]);
    let endpoints = state.client().urls().map(|url| Endpoint::new(url, &Default::default()).unwrap()).collect();
    let reads =
        |count, is_screening| vec![ScheduledRead { due: state.now(), id: 1, has_floor: false, is_screening }; count];
    let scene = async {
        let balancer = Balancer::new(Readers::new(&state), endpoints);
        balancer.add(reads(10, true));
        while unasked.load(Ordering::Relaxed) > 0 {
            // More than can be sent at once.
            balancer.add(reads(200, false));
            balancer.sweep();
            assert_eq!(state.recorder().progress.unanswered_reads, 0);
            sleep(SWEEP_INTERVAL * 10).await;
        }
    };
    LocalSet::new().run_until(scene).await;
}
