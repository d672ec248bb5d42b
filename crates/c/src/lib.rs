//! The functions of `include/kvkeep.h`, which says what each promises and asks of its caller.
//!
//! A request becomes a [`kvkeep::Operation`], as in Python, and that makes every check but those of pointers. A panic
//! aborts the process: unwinding could hand back buffers that a transfer is still filling.
#![allow(unsafe_code)]
#![expect(clippy::missing_safety_doc, reason = "the header is the contract")]

mod config;
mod pointers;
mod request;
mod result;

use std::{
    ffi::{c_char, c_void},
    ptr,
};

pub use config::Config;
use kvkeep::{Client, Error, Ticket};
use pointers::required;
pub use request::{Bytes, Request};
pub use result::{Answer, Outcome};

const ABI: u32 = 1;
/// For a request that was never started. No other has it.
const NO_TICKET: u64 = u64::MAX;

type Callback = unsafe extern "C" fn(*mut c_void, *mut Outcome);

#[unsafe(no_mangle)]
pub unsafe extern "C" fn kvkeep_open(
    abi: u32,
    config: *const Config,
    client: Option<&mut *mut Client>,
    message: *mut c_char,
    size: usize,
) -> u32 {
    // Without this, a lent disk could fail and say nothing.
    kvkeep_telemetry::LogArgs::from_environment().init("warn");
    let opened = required("client", client).and_then(|client| {
        *client = ptr::null_mut();
        if abi != ABI {
            return Err(Error::Config(format!("the program's kvkeep.h has ABI {abi}, and this library has {ABI}")));
        }
        // SAFETY: the header's contract, now that the layouts are known to agree.
        let config = unsafe { required("config", config.as_ref())?.read() }?;
        *client = Box::into_raw(Box::new(Client::new(config)?));
        Ok(())
    });
    let reason = opened.as_ref().err().map(Error::to_string).unwrap_or_default();
    // SAFETY: the header's contract.
    unsafe { pointers::write_text(&reason, message, size) };
    opened.err().as_ref().map_or(0, result::code)
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn kvkeep_close(client: Option<Box<Client>>) {
    client.inspect(|client| client.close());
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn kvkeep_run(client: Option<&Client>, request: Option<&Request>) -> *mut Outcome {
    let run = || {
        // SAFETY: the header's contract. The operation ends before this call does.
        let (client, operation) = (required("client", client)?, unsafe { required("request", request)?.read() }?);
        let owner = result::owner(client, &operation);
        Ok(Outcome::of(client.run(operation)?, owner))
    };
    run().unwrap_or_else(Outcome::failed)
}

/// A callback and its argument.
#[derive(Clone, Copy)]
struct Listener(Option<Callback>, *mut c_void);

// SAFETY: the header says that the callback may run on another thread.
unsafe impl Send for Listener {}

impl Listener {
    fn tell(self, outcome: *mut Outcome) {
        // SAFETY: the header's contract. The outcome is new, and has one owner.
        unsafe {
            match self.0 {
                Some(callback) => callback(self.1, outcome),
                None => kvkeep_free(outcome),
            }
        }
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn kvkeep_submit(
    client: Option<&Client>,
    request: Option<&Request>,
    on_done: Option<Callback>,
    context: *mut c_void,
) -> u64 {
    let listener = Listener(on_done, context);
    let submit = || {
        // SAFETY: the header's contract keeps the buffers until the callback or a cancel.
        let (client, operation) = (required("client", client)?, unsafe { required("request", request)?.read() }?);
        let owner = result::owner(client, &operation);
        client.submit(operation, move |completion| listener.tell(Outcome::of(completion, owner)))
    };
    submit().map(|ticket| ticket.0).unwrap_or_else(|error| {
        listener.tell(Outcome::failed(error));
        NO_TICKET
    })
}

#[unsafe(no_mangle)]
pub extern "C" fn kvkeep_cancel(client: Option<&Client>, ticket: u64) {
    client.inspect(|client| client.cancel(Ticket(ticket)));
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn kvkeep_free(result: *mut Outcome) {
    if !result.is_null() {
        // SAFETY: the header's contract.
        unsafe { Outcome::free(result) };
    }
}
