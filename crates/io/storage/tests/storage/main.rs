//! One suite of promises for logs and one for stores, each run on a folder and on the real service.
#![cfg(test)]

mod any_log;
mod any_store;
mod folder_log;
mod folder_store;
mod kafka_faults;
mod kafka_log;
mod mirror;
mod s3_faults;
mod s3_protocol;
mod s3_store;
mod servers;
mod witness_disk;
