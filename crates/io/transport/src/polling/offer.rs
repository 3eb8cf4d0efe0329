//! How the two ends of a connection come to share memory.
//!
//! The dialler binds an abstract Unix socket with a random name, and puts that name and a secret in its hello. A listener
//! that has accepted the hello connects to the socket, and sends the secret with its descriptors. Abstract sockets leave
//! nothing on disk and belong to one network namespace, so nodes in different ones never meet there. Each end checks
//! that the other runs as the same user. Nothing here blocks.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, OwnedFd};

use rustix::net::{
    self, AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketAddrUnix, SocketFlags, SocketType,
};
use rustix::process::geteuid;

use crate::connection::{Ends, Offer};

/// The ring, the doorbell's countdown, and its event.
const FILES: usize = 3;
const SOCKET_FLAGS: SocketFlags = SocketFlags::CLOEXEC.union(SocketFlags::NONBLOCK);

/// The dialler's socket, until the listener's descriptors have come.
pub struct PendingOffer {
    socket: OwnedFd,
    secret: [u8; 16],
}

impl PendingOffer {
    pub fn new(ends: Ends) -> io::Result<(Self, Offer)> {
        let mut offer = Offer { ends, name: [0; 16], secret: [0; 16] };
        getrandom::fill(&mut offer.name).and(getrandom::fill(&mut offer.secret)).map_err(io::Error::other)?;
        let socket = unix_socket()?;
        net::bind(&socket, &address(&offer)?)?;
        net::listen(&socket, 1)?;
        Ok((Self { socket, secret: offer.secret }, offer))
    }

    /// Takes what the listener sent before it gave its verdict.
    pub fn receive_files(self) -> io::Result<[OwnedFd; FILES]> {
        let peer = net::accept_with(&self.socket, SOCKET_FLAGS)?;
        ensure_same_user(&peer)?;
        let mut secret = [0; 16];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(FILES))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        net::recvmsg(&peer, &mut [IoSliceMut::new(&mut secret)], &mut control, RecvFlags::CMSG_CLOEXEC)?;
        let files = match control.drain().next() {
            Some(RecvAncillaryMessage::ScmRights(files)) if secret == self.secret => Vec::from_iter(files),
            _ => Vec::new(),
        };
        files.try_into().map_err(|_| io::Error::other("the secret or the descriptors did not come"))
    }
}

/// Answers an offer that came over an accepted connection.
pub fn send_files(offer: &Offer, files: [BorrowedFd<'_>; FILES]) -> io::Result<()> {
    let peer = unix_socket()?;
    net::connect(&peer, &address(offer)?)?;
    ensure_same_user(&peer)?;
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(FILES))];
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&files));
    net::sendmsg(&peer, &[IoSlice::new(&offer.secret)], &mut control, SendFlags::NOSIGNAL)?;
    Ok(())
}

fn unix_socket() -> io::Result<OwnedFd> {
    Ok(net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SOCKET_FLAGS, None)?)
}

fn address(offer: &Offer) -> io::Result<SocketAddrUnix> {
    let name = format!("tidewater-{:032x}", u128::from_le_bytes(offer.name));
    Ok(SocketAddrUnix::new_abstract_name(name.as_bytes())?)
}

fn ensure_same_user(peer: &OwnedFd) -> io::Result<()> {
    if net::sockopt::socket_peercred(peer)?.uid == geteuid() {
        Ok(())
    } else {
        Err(io::Error::new(io::ErrorKind::PermissionDenied, "the peer runs as another user"))
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use rustix::process::Uid;
    use rustix::thread::set_thread_uid;

    use super::*;

    fn offer() -> (PendingOffer, Offer) {
        let address = ([127, 0, 0, 1], 1).into();
        PendingOffer::new(Ends::new(address, address)).unwrap()
    }

    fn answer(offer: &Offer) -> io::Result<()> {
        send_files(offer, [unix_socket()?.as_fd(); FILES])
    }

    #[test]
    fn descriptors_are_taken_only_with_the_secret() {
        let (pending, sent) = offer();
        answer(&sent).unwrap();
        assert!(pending.receive_files().is_ok());

        let (pending, sent) = offer();
        answer(&Offer { secret: [0; 16], ..sent }).unwrap();
        assert!(pending.receive_files().is_err());
    }

    #[test]
    fn another_user_neither_gets_nor_gives_descriptors() {
        if !geteuid().is_root() {
            return eprintln!("Skipped, since only root can run a thread as a second user.");
        }
        let (own_pending, own_offer) = offer();
        let other_user = std::thread::spawn(move || {
            set_thread_uid(Uid::from_raw(60_123)).unwrap();
            let peer = unix_socket().unwrap();
            net::connect(&peer, &address(&own_offer).unwrap()).unwrap();
            (peer, offer())
        });
        let (_peer, (_pending, other_offer)) = other_user.join().unwrap();
        assert_eq!(answer(&other_offer).unwrap_err().kind(), io::ErrorKind::PermissionDenied);
        assert_eq!(own_pending.receive_files().unwrap_err().kind(), io::ErrorKind::PermissionDenied);
    }
}
