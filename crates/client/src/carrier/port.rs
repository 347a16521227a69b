//! Joins the controller to the links.
//!
//! The driver and all its links run in one task, so nothing ever waits for the lock here. Other
//! tasks read a [`Report`](super::control::Report) instead.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use shelf_net::hold::Span;
use shelf_net::time::Instant;

use super::{
    control::{Action, Control, Event, HoldError, LinkEvent, LinkId, Orders},
    link::Handover,
    pipe::Mailbox,
};

/// Passes events to the controller, and each action to whoever carries it out.
#[derive(Clone)]
pub struct Switchboard(Arc<Mutex<Wiring>>);

struct Wiring {
    control: Control,
    mailbox: Arc<Mailbox>,
    bells: Vec<(LinkId, Arc<Bell>)>,
    /// The actions for the driver that it has not taken yet.
    for_driver: Vec<Action>,
    /// What the visit's last link has left for its next.
    handover: Option<Handover>,
}

/// One link's way to the controller.
pub struct Port {
    link: LinkId,
    board: Switchboard,
    bell: Arc<Bell>,
}

/// Rings when a link has new orders.
#[derive(Default)]
pub struct Bell {
    pub waker: AtomicWaker,
    should_ping: AtomicBool,
}

impl Switchboard {
    pub fn new(control: Control, mailbox: Arc<Mailbox>) -> Self {
        let wiring =
            Wiring { control, mailbox, bells: Vec::new(), for_driver: Vec::new(), handover: None };
        Self(Arc::new(Mutex::new(wiring)))
    }

    /// When this returns, every link's orders reflect `event`.
    pub fn tell(&self, event: Event, now: Instant) {
        let wiring = &mut *self.0.lock();
        for action in wiring.control.handle(event, now) {
            match action {
                Action::Wake(link) => wiring.ring(link, false),
                Action::Ping(link) => wiring.ring(link, true),
                Action::HoldFetches(until) => wiring.mailbox.await_visit(until),
                _ => wiring.for_driver.push(action),
            }
        }
    }

    pub fn choose_hold(&self, span: Option<Span>, now: Instant) -> Result<(), HoldError> {
        self.0.lock().control.choose_hold(span, now)
    }

    pub fn ask<T>(&self, question: impl FnOnce(&Control) -> T) -> T {
        question(&self.0.lock().control)
    }

    /// The actions for the driver since the last call, in order.
    pub fn take_for_driver(&self) -> Vec<Action> {
        std::mem::take(&mut self.0.lock().for_driver)
    }

    /// Forgets the legs that the visit's last link has left.
    pub fn drop_handover(&self) {
        self.0.lock().handover = None;
    }

    /// For a link that is about to be dialled.
    pub fn port(&self, link: LinkId) -> Port {
        let bell = Arc::<Bell>::default();
        let bells = &mut self.0.lock().bells;
        bells.retain(|(other, bell)| *other != link && Arc::strong_count(bell) > 1);
        bells.push((link, bell.clone()));
        Port { link, board: self.clone(), bell }
    }
}

impl Wiring {
    fn ring(&self, link: LinkId, should_ping: bool) {
        if let Some((_, bell)) = self.bells.iter().find(|(other, _)| *other == link) {
            bell.should_ping.fetch_or(should_ping, Relaxed);
            bell.waker.wake();
        }
    }
}

impl Port {
    pub fn tell(&self, event: LinkEvent, now: Instant) {
        self.board.tell(Event::Link(self.link, event), now);
    }

    pub fn orders(&self, now: Instant) -> Orders {
        self.board.ask(|control| control.orders(self.link, now))
    }

    /// Whether the link should ping its guard now. True once for each request.
    pub fn take_ping(&self) -> bool {
        self.bell.should_ping.swap(false, Relaxed)
    }

    pub fn hand_over(&self, handover: Handover) {
        self.board.0.lock().handover = Some(handover);
    }

    pub fn ask_handover<T>(&self, question: impl FnOnce(&Handover) -> T) -> Option<T> {
        self.board.0.lock().handover.as_ref().map(question)
    }

    pub fn take_handover(&self) -> Option<Handover> {
        self.board.0.lock().handover.take()
    }

    pub fn bell(&self) -> Arc<Bell> {
        self.bell.clone()
    }
}
