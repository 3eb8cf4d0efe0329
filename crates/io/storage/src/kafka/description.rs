//! What a broker says of a topic. The Rust binding lacks this question, so it goes to the C library.

use std::ffi::{CStr, CString};
use std::time::Duration;

use rdkafka::ClientContext;
use rdkafka::bindings::{self as native, rd_kafka_AclOperation_t as Operation};
use rdkafka::client::Client;

use super::QUESTION_LIMIT;

/// A topic's one partition, and this login's right to it.
pub(super) struct Description {
    pub leader: Option<i32>,
    pub replicas: Vec<i32>,
    pub in_sync: Vec<i32>,
    /// The rack of each replica that is in sync.
    pub zones: Vec<Option<String>>,
    /// `None` if that was not asked, or the server keeps no rights.
    pub may_write: Option<bool>,
}

/// Whom to ask, and for what.
#[derive(Clone, Copy)]
pub(super) struct Question {
    /// Any broker will do if there is none.
    pub broker: Option<i32>,
    pub with_rights: bool,
    /// How long to wait. The library still learns from an answer that comes later, up to [`QUESTION_LIMIT`].
    pub patience: Duration,
}

impl Question {
    pub fn to(broker: Option<i32>) -> Self {
        Self { broker, with_rights: false, patience: QUESTION_LIMIT }
    }
}

/// Asks Kafka, and blocks. `None` if it does not say.
#[allow(unsafe_code)]
pub(super) fn describe(client: &Client<impl ClientContext>, topic: &str, question: Question) -> Option<Description> {
    let (client, name) = (client.native_ptr(), CString::new(topic).ok()?);
    let limit_ms = QUESTION_LIMIT.as_millis() as i32;
    // SAFETY: the client outlives the call, and the library copies the name, the collection and the options. It writes no
    // reason into a buffer of length 0. Each object is destroyed once, and the event only after what it owns has been
    // read. The library lets a queue be destroyed while a request that would answer to it is still out.
    unsafe {
        let options =
            native::rd_kafka_AdminOptions_new(client, native::rd_kafka_admin_op_t::RD_KAFKA_ADMIN_OP_DESCRIBETOPICS);
        let with_rights = question.with_rights.into();
        native::rd_kafka_error_destroy(native::rd_kafka_AdminOptions_set_include_authorized_operations(
            options,
            with_rights,
        ));
        native::rd_kafka_AdminOptions_set_request_timeout(options, limit_ms, std::ptr::null_mut(), 0);
        if let Some(broker) = question.broker {
            native::rd_kafka_AdminOptions_set_broker(options, broker, std::ptr::null_mut(), 0);
        }
        let queue = native::rd_kafka_queue_new(client);
        let topics = native::rd_kafka_TopicCollection_of_topic_names(&mut name.as_ptr(), 1);
        native::rd_kafka_DescribeTopics(client, topics, options, queue);
        native::rd_kafka_TopicCollection_destroy(topics);
        native::rd_kafka_AdminOptions_destroy(options);
        let event = native::rd_kafka_queue_poll(queue, question.patience.as_millis() as i32);
        native::rd_kafka_queue_destroy(queue);
        if event.is_null() {
            return None;
        }
        let description = read(event);
        native::rd_kafka_event_destroy(event);
        description
    }
}

/// # Safety
///
/// `event` must be the live answer to a request to describe topics.
#[allow(unsafe_code)]
unsafe fn read(event: *mut native::rd_kafka_event_t) -> Option<Description> {
    // SAFETY: every pointer is owned by the event, and each is checked before it is followed.
    unsafe {
        let result = native::rd_kafka_event_DescribeTopics_result(event);
        if result.is_null()
            || native::rd_kafka_event_error(event) != native::rd_kafka_resp_err_t::RD_KAFKA_RESP_ERR_NO_ERROR
        {
            return None;
        }
        let topic = *array(|count| native::rd_kafka_DescribeTopics_result_topics(result, count)).first()?;
        if !native::rd_kafka_TopicDescription_error(topic).is_null() {
            return None;
        }
        let partitions = array(|count| native::rd_kafka_TopicDescription_partitions(topic, count));
        let partition = *partitions.iter().find(|&&it| native::rd_kafka_TopicPartitionInfo_partition(it) == 0)?;
        let rights = array(|count| native::rd_kafka_TopicDescription_authorized_operations(topic, count).cast::<u32>());
        let writing =
            [Operation::RD_KAFKA_ACL_OPERATION_WRITE, Operation::RD_KAFKA_ACL_OPERATION_ALL].map(|it| it as u32);
        let ids = |nodes: &[*const native::rd_kafka_Node_t]| {
            Vec::from_iter(nodes.iter().filter(|node| !node.is_null()).map(|&node| native::rd_kafka_Node_id(node)))
        };
        let rack = |&node: &*const native::rd_kafka_Node_t| {
            let name = (!node.is_null()).then(|| native::rd_kafka_Node_rack(node)).filter(|name| !name.is_null())?;
            Some(CStr::from_ptr(name).to_string_lossy().into_owned())
        };
        let in_sync = array(|count| native::rd_kafka_TopicPartitionInfo_isr(partition, count));
        Some(Description {
            leader: ids(&[native::rd_kafka_TopicPartitionInfo_leader(partition)]).pop().filter(|&id| id >= 0),
            replicas: ids(array(|count| native::rd_kafka_TopicPartitionInfo_replicas(partition, count))),
            in_sync: ids(in_sync),
            zones: in_sync.iter().map(rack).collect(),
            // This login has just been let describe the topic, so an empty list is from a server that keeps none.
            may_write: (!rights.is_empty()).then(|| rights.iter().any(|right| writing.contains(right))),
        })
    }
}

/// # Safety
///
/// `get` must return null, or an array of the length that it has set, which lives for `'a`.
#[allow(unsafe_code)]
unsafe fn array<'a, T>(get: impl FnOnce(*mut usize) -> *const T) -> &'a [T] {
    let mut count = 0;
    let first = get(&raw mut count);
    // SAFETY: the caller has promised it.
    if first.is_null() { &[] } else { unsafe { std::slice::from_raw_parts(first, count) } }
}
