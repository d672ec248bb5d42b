//! Raises each of the client's errors as its class from `kvkeep._errors`.

use kvkeep::{CallError, Error};
use pyo3::{PyErr, import_exception};

import_exception!(kvkeep._errors, ArgumentError);
import_exception!(kvkeep._errors, BufferSizeError);
import_exception!(kvkeep._errors, ClosedError);
import_exception!(kvkeep._errors, ConfigError);
import_exception!(kvkeep._errors, CredentialError);
import_exception!(kvkeep._errors, DiskError);
import_exception!(kvkeep._errors, ForkedError);
import_exception!(kvkeep._errors, InvalidBufferError);
import_exception!(kvkeep._errors, InvalidKeyError);
import_exception!(kvkeep._errors, ObjectSizeError);
import_exception!(kvkeep._errors, RefusedError);
import_exception!(kvkeep._errors, ResourceError);

pub fn raised(error: Error) -> PyErr {
    let message = error.to_string();
    match error {
        Error::Key(_) => InvalidKeyError::new_err(message),
        Error::Argument(_)
        | Error::Call(
            CallError::Counts { .. }
            | CallError::Copies
            | CallError::Skipped
            | CallError::Keep
            | CallError::KeepWithoutBuffer,
        ) => ArgumentError::new_err(message),
        Error::Call(CallError::ObjectSize(_) | CallError::EncryptedSize(_)) => ObjectSizeError::new_err(message),
        Error::Call(CallError::BufferSize { .. }) => BufferSizeError::new_err(message),
        Error::Call(CallError::Credential(_)) => CredentialError::new_err(message),
        Error::Call(CallError::Refused(_)) => RefusedError::new_err(message),
        Error::Config(_) => ConfigError::new_err(message),
        Error::Disk(_) => DiskError::new_err(message),
        Error::Closed => ClosedError::new_err(message),
        Error::Forked => ForkedError::new_err(message),
        Error::System(_) => ResourceError::new_err(message),
    }
}
