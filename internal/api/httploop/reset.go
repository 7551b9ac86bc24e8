package httploop

import (
	"context"
	"net"
)

type connectionKey struct{}

func addConnection(ctx context.Context, accepted net.Conn) context.Context {
	if returned, isReturned := accepted.(*returnedConnection); isReturned {
		accepted = returned.Conn
	}
	return context.WithValue(ctx, connectionKey{}, accepted)
}

// ResetUnlessComplete is for a response that only the end of its connection delimits, as in HTTP/1.0. ctx is the request's.
// Until finish, any end of the connection is a reset, also by an exit of this process. The client then gets an error instead of a shorter body.
func ResetUnlessComplete(ctx context.Context) (finish func(isComplete bool)) {
	tcp := getSocket(ctx.Value(connectionKey{}).(net.Conn)).tcp
	_ = tcp.SetLinger(0) // It fails only for a closed connection.
	return func(isComplete bool) {
		if isComplete {
			_ = tcp.SetLinger(-1)
		} else {
			tcp.Close() // net/http would first send the close_notify of TLS.
		}
	}
}
