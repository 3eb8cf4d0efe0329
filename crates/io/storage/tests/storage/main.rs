//! Stores, in a folder and on the real service, and the logs of earlier releases.
#![cfg(test)]

mod any_store;
mod folder_store;
mod kafka;
mod s3_faults;
mod s3_protocol;
mod s3_store;
mod servers;
