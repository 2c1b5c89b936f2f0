package httpapi

import (
	"io"
	"net/http"
	"slices"
	"strings"
)

const foreignOriginReason = "The request's origin is not in http.cors_origins."

// mayOriginWrite is for a GET that changes state, which wrapCORS passes from any origin.
func (e *exchange) mayOriginWrite() bool {
	write := *e.request
	write.Method = http.MethodPost
	return e.writer.Header().Get("Access-Control-Allow-Credentials") == "true" || http.NewCrossOriginProtection().Check(&write) == nil
}

// wrapCORS lets pages of the listed origins call the API with credentials. The
// origin "*" lets every page call it, but never with the browser's cookie. A
// page of any other origin can neither read a response nor change anything.
func wrapCORS(next http.Handler, origins []string) http.Handler {
	protection := http.NewCrossOriginProtection()
	allowsAnyOrigin := slices.Contains(origins, "*")
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header, origin := writer.Header(), request.Header.Get("Origin")
		if len(origins) > 0 {
			header.Add("Vary", "Origin")
		}
		isListed := origin != "" && slices.ContainsFunc(origins, func(listed string) bool {
			return strings.EqualFold(listed, origin) || strings.EqualFold(strings.TrimSuffix(listed, "/"), origin)
		})
		switch {
		case isListed:
			header.Set("Access-Control-Allow-Origin", origin)
			header.Set("Access-Control-Allow-Credentials", "true")
		case allowsAnyOrigin && origin != "":
			header.Set("Access-Control-Allow-Origin", "*")
			if protection.Check(request) != nil {
				request.Header.Del("Cookie")
			}
		case protection.Check(request) != nil:
			header["Content-Type"] = jsonContentType
			writer.WriteHeader(http.StatusForbidden)
			_, _ = io.WriteString(writer, `{"error":"forbidden","reason":"`+foreignOriginReason+`"}`+"\n")
			return
		default:
			next.ServeHTTP(writer, request)
			return
		}
		if request.Method == http.MethodOptions && request.Header.Get("Access-Control-Request-Method") != "" {
			header.Set("Access-Control-Allow-Methods", "GET, HEAD, POST, PUT, DELETE, COPY")
			header.Set("Access-Control-Allow-Headers", "Accept, Authorization, Cache-Control, Content-Encoding, Content-MD5, Content-Type, Destination, "+
				"If-Match, If-None-Match, If-Range, Last-Event-ID, Range, X-Requested-With")
			header.Set("Access-Control-Max-Age", "600")
			writer.WriteHeader(http.StatusNoContent)
			return
		}
		header.Set("Access-Control-Expose-Headers", "Accept-Ranges, Content-Range, ETag, Location, Retry-After")
		next.ServeHTTP(writer, request)
	})
}
