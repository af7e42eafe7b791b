#nullable enable
using System;
using System.Runtime.InteropServices;
using System.Text;

namespace Tenure
{
    /// <summary>The declarations of tenure.h, which is their reference.</summary>
    internal static unsafe class Native
    {
        private const string Library = "tenure";
        private const CallingConvention C = CallingConvention.Cdecl;

        internal const uint Create = 1, AcceptLoss = 2;
        internal const uint Created = 1, Roamed = 4, Contended = 8, TakenOver = 16;
        internal const uint Accepted = 1, Relaxed = 2, Repeat = 4;
        internal const uint ThenRelease = 1;
        internal const ulong KeepDue = ulong.MaxValue;

        internal enum EventKind { None, Done, Wanted, Lost, Mail, Taking }

        [StructLayout(LayoutKind.Sequential)]
        internal readonly struct Bytes
        {
            private readonly byte* data;
            private readonly UIntPtr size;

            internal Bytes(byte* data, int size)
            {
                this.data = data;
                this.size = (UIntPtr)size;
            }

            internal byte[] ToArray() => new ReadOnlySpan<byte>(data, (int)size).ToArray();

            internal string ToText() => Encoding.UTF8.GetString(data, (int)size);
        }

        [StructLayout(LayoutKind.Sequential)]
        internal struct Options
        {
            internal uint StructSize, TimeoutMs;
            internal byte* Hosts, Group, Label, TlsFile;
        }

        [StructLayout(LayoutKind.Sequential)]
        internal struct Claim
        {
            internal uint StructSize;
            internal int IfOwned;
            internal uint Flags, WaitMs;
        }

        [StructLayout(LayoutKind.Sequential)]
        internal struct ObjectInfo
        {
            internal uint StructSize, Flags;
            internal Bytes ClassName, Id;
            internal ulong Epoch, Session, Version;
            internal Bytes State;
            internal Loss Loss;
            internal uint Reserved;
            internal ulong DueAtMs;
        }

        [StructLayout(LayoutKind.Sequential)]
        internal struct Event
        {
            internal uint StructSize;
            internal EventKind Kind;
            internal int Call;
            internal ErrorCode Code;
            internal ulong Tag, Object, Version;
            internal Bytes State, Message, OwnerLabel, OwnerCluster;
            internal uint Flags;
            internal Loss Loss;
            internal uint RetryAfterMs, Part;
            internal Letter* Letters;
            internal UIntPtr LetterCount;
            internal ulong* Objects;
            internal UIntPtr ObjectCount;
            internal Bytes StateTag;
            internal ulong DueAtMs;
        }

        [StructLayout(LayoutKind.Sequential)]
        internal struct Name
        {
            internal Bytes ClassName, Id;
        }

        [StructLayout(LayoutKind.Sequential)]
        internal struct Outgoing
        {
            internal Bytes ClassName, Id, Body;
            internal ulong ReturnAfterMs;
        }

        [StructLayout(LayoutKind.Sequential)]
        internal struct Letter
        {
            internal ulong Id;
            internal Bytes FromClass, FromId, Body;
            internal ErrorCode Returned;
            internal uint Reserved;
        }

        [StructLayout(LayoutKind.Sequential)]
        internal struct Part
        {
            internal ulong Object;
            internal Bytes State;
            internal Outgoing* Send;
            internal UIntPtr SendCount;
            internal ulong* Consume;
            internal UIntPtr ConsumeCount;
        }

        [DllImport(Library, EntryPoint = "tenure_last_error", CallingConvention = C)]
        internal static extern IntPtr LastError();

        [DllImport(Library, EntryPoint = "tenure_connect", CallingConvention = C)]
        internal static extern ErrorCode Connect(in Options options, ulong tag, out ulong client);

        [DllImport(Library, EntryPoint = "tenure_close", CallingConvention = C)]
        internal static extern ErrorCode Close(ulong client, ulong tag);

        [DllImport(Library, EntryPoint = "tenure_destroy", CallingConvention = C)]
        internal static extern ErrorCode Destroy(ulong client, uint waitMs);

        [DllImport(Library, EntryPoint = "tenure_activate", CallingConvention = C)]
        internal static extern ErrorCode Activate(ulong client, Bytes className, Bytes id, in Claim claim, ulong tag);

        [DllImport(Library, EntryPoint = "tenure_activate_together", CallingConvention = C)]
        internal static extern ErrorCode ActivateTogether(ulong client, Name* names, UIntPtr count, in Claim claim, ulong tag);

        [DllImport(Library, EntryPoint = "tenure_mint_due", CallingConvention = C)]
        internal static extern ErrorCode Mint(ulong client, Bytes className, Bytes* state, ulong dueAtMs, ulong tag);

        [DllImport(Library, EntryPoint = "tenure_claim_due", CallingConvention = C)]
        internal static extern ErrorCode ClaimDue(ulong client, Bytes className, uint waitMs, ulong tag);

        [DllImport(Library, EntryPoint = "tenure_cancel", CallingConvention = C)]
        internal static extern ErrorCode Cancel(ulong client, ulong tag);

        [DllImport(Library, EntryPoint = "tenure_prefetch", CallingConvention = C)]
        internal static extern ErrorCode Prefetch(ulong client, Bytes className, Bytes id, uint flags, ulong tag);

        [DllImport(Library, EntryPoint = "tenure_is_owned", CallingConvention = C)]
        internal static extern int IsOwned(ulong handle);

        [DllImport(Library, EntryPoint = "tenure_describe", CallingConvention = C)]
        internal static extern ErrorCode Describe(ulong handle, ref ObjectInfo info);

        [DllImport(Library, EntryPoint = "tenure_save_due", CallingConvention = C)]
        internal static extern ErrorCode Save(Part* parts, ulong* dueAtMs, UIntPtr count, uint flags, ulong tag);

        [DllImport(Library, EntryPoint = "tenure_inbox", CallingConvention = C)]
        internal static extern ErrorCode Inbox(ulong handle, ulong tag);

        [DllImport(Library, EntryPoint = "tenure_post", CallingConvention = C)]
        internal static extern ErrorCode Post(ulong client, Bytes className, Bytes id, Bytes key, ulong issuedAtMs, Bytes body, ulong tag);

        [DllImport(Library, EntryPoint = "tenure_look", CallingConvention = C)]
        internal static extern ErrorCode Look(ulong client, Bytes className, Bytes id, ulong tag);

        [DllImport(Library, EntryPoint = "tenure_update_due", CallingConvention = C)]
        internal static extern ErrorCode Update(ulong client, Bytes className, Bytes id, Bytes stateTag, Bytes state, ulong dueAtMs, ulong tag);

        [DllImport(Library, EntryPoint = "tenure_delete_with_letters", CallingConvention = C)]
        internal static extern ErrorCode DeleteWithLetters(ulong handle, ulong tag);

        [DllImport(Library, EntryPoint = "tenure_read", CallingConvention = C)]
        internal static extern ErrorCode Read(ulong handle, ulong tag);

        [DllImport(Library, EntryPoint = "tenure_release", CallingConvention = C)]
        internal static extern ErrorCode Release(ulong handle, ulong tag);

        [DllImport(Library, EntryPoint = "tenure_delete", CallingConvention = C)]
        internal static extern ErrorCode Delete(ulong handle, ulong tag);

        [DllImport(Library, EntryPoint = "tenure_free", CallingConvention = C)]
        internal static extern ErrorCode Free(ulong handle);

        [DllImport(Library, EntryPoint = "tenure_poll", CallingConvention = C)]
        internal static extern ErrorCode Poll(ulong client, uint waitMs, ref Event polled);
    }
}
